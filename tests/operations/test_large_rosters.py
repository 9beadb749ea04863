"""A small run of `bench/roster.py`, in simulated time."""

from bench.roster import measure


def test_on_a_thin_line_doctor_blames_no_server_and_each_change_costs_a_device_little(tmp_path):
    size, results = measure(tmp_path, servers=150, members=2000, mbit_s=0.5)
    _, doctor, published, *changes = results.values()
    assert doctor[2] == [] and doctor[1] < 150 * 7000
    assert published[2].startswith("150 servers have taken")
    assert size > 50_000 and max(line_bytes for _, line_bytes, _ in changes) < 2000
