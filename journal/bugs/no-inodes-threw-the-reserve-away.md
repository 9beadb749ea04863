# A disk without inodes threw its reserve away

**Found by** an independent tester of the reserve, on real servers. Release 0.8.0, which has no reserve, was not affected.

**Seen.** On four disks whose inodes another program had used up, one refused upload emptied each reserve. Then 9 of 16 small edits failed, and all did after a restart.

**Cause.** A disk without inodes reports no free bytes, so that nothing is accepted which needs a new pack. The reserve added its own size to that zero. The upload was accepted, and each failed write cut the reserve, which frees no inode.

**Fix.** Without inodes the reserve counts as no room, and is not cut for a file that cannot be made. The first alone kept edits going, but the reserve was still lost, since the store had accepted the upload by an earlier count.

**Test.** `store/test_reserve.py::test_it_is_no_room_for_new_data_on_a_disk_without_inodes`.
