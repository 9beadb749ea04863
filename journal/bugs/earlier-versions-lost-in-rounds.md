# Open: earlier versions can be lost when disks are emptied in quick rounds

**Seen.** `python -m tests.audit run --faults damage --seconds 120 --seed 305` at `5014f1f3` ended with two earlier versions unreadable. A `repair` of one of their files never succeeded, although every server was up.
All rules about current versions held. The same seed had failed before the repair of earlier versions was made quicker, and before servers counted as catching up without them.

**What is known.** One way to lose a version is reproduced in `tests/versions/test_thin_versions.py`. A holder that misses the save after a small edit never sees that edit named as kept, and drops it.
If three holders do so, three others never had the edit, and three more disks are then emptied before repair, too few shares are left. The audit's two versions were saved after its last fault of a disk. It is not known whether their shares are gone or were only out of reach, nor why its repair never ended.
