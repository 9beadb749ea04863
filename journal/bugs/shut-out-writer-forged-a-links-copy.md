# A shut-out writer could forge a removed link's copy

A known issue (K39). The copy's key follows from the file's old one.

**Fix.** When the file has ended, a verdict records a digest of the copy. A restore takes only that content, from the copy's history if need be. Ending such a file reads the copy once more.

**Still open (K39).** That writer can delete the copy or erase its history. This concerns only a link in a trash that the one who ends the file cannot reach. One within reach stops the command, and one in the tree that is unshared gets a fresh key with it: in a run, it came back after the derived key had been deleted.

**Why the present format allows no fix.** The link's owner may be away until after the file has ended, and must then find the copy from what the removed row holds: the file's old cap and the link's token. The ender cannot write to that row, so all that the two share is the file and its register. The shut-out writer has read both. So he can work out whichever key the owner can, and servers obey whoever has a key.
A cure needs a public key of the link's owner in the register, to which the ender seals a fresh key. That is a new format, and links that 0.6.0 removed would still lack it.

Nor can `rm --final` or `unshare` take the copy along. It is the only copy of a file that a colleague has had in the trash for under 30 days. The command says that it stays, and it holds nothing that the shut-out writer could not read before.

**Test.** `versions/test_former_keys.py::test_a_removed_link_comes_back_whatever_a_shut_out_writer_does_to_its_copy`.
