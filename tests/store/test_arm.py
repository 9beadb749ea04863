"""The order in which waiting jobs get a disk."""

from unittest import mock

from tenfold.store.arm import Arm, Urgency

JOB_S = 0.012


def test_a_backlog_of_repair_neither_holds_syncs_up_nor_starves():
    arm, served = Arm(lambda: 0.0), []
    loop = mock.Mock(time=lambda: len(served) * JOB_S)
    for wanted in Urgency.LOG, *[Urgency.REPAIR] * 100:
        arm.ask(wanted, lambda: True, loop)
    while loop.time() < 11:
        served.append(arm.holder)
        if arm.holder == Urgency.LOG:
            arm.ask(Urgency.LOG, lambda: True, loop)
        arm.give_back(loop)
    assert 2 <= served.count(Urgency.REPAIR) <= len(served) / 40
