# Repair that wanted room dropped every undecided copy

**Found** by a reviewer, by reading, and then in the simulator. They all went, whether one would have done or none could help. Any of them may be a kept version.

**Fix.** The oldest go, as many as could make the room, and none if all would not. They go after the stuck versions that may give way.

**Test:** `tests/versions/test_thin_versions.py::test_repair_that_wants_room_takes_only_the_undecided_copies_that_help`.
