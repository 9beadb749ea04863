"""A start that moves the log back into the data folder still takes in what that folder's note carries."""

from tenfold.protocol.membership.rollback import Age
from tenfold.store.notes import NOTES
from tests.simulation.test_two_disks import at_each_change, needed_holder, start_alone
from tests.simulation.world import simulated


@simulated(converges=False)
async def test_a_key_folder_that_goes_back_loses_no_notice_unseen_although_the_log_then_moves(world):
    file, server = await needed_holder(world, "log apart")
    backups, server.key_drive.sync_s = [], 0.05
    at_each_change(server.key_drive, lambda: backups.append(server.key_drive.snapshot()))
    saved = await file.append(b"A")
    server.key_drive.tripwire = None
    server.drive.files[NOTES].fail_to_sync()  # The power cut then leaves only the synced note.
    server.kill(power=True)
    after, server.is_log_apart = server.clone(), False
    for backup in backups:
        server.revert(after)
        server.key_drive.restore(backup)
        age = await start_alone(world, server)
        has_notice = (await server.state(file.cap.index)).floor().sequence == saved.sequence
        assert has_notice or age is Age.OLD or server.server.store.fresh
