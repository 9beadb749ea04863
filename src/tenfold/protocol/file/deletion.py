"""A deletion that is known to be saved is final, whatever higher number appears.

No honest writer saves content above one, so whoever does has a write cap that was meant to end with the file. The
proof is the deletion's header and a signed statement that it is saved. One holder's proof is enough for a reader and
for any other holder, since nobody can forge it: see `reading.final_deletion`.
A deletion without that statement blocks nothing.

A server that has the proof keeps it, and besides that only the newest later deletion: a writer saves one to learn
what became of its own edit. A server that learns of it late drops what it has taken meanwhile, which is the one case
in which a file's number falls.
"""

from msgspec.structs import replace

from tenfold.format.statements import Header, Notice
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import FileState


def may_follow(deletion: Header, header: Header) -> bool:
    """Whether a version can be kept beside a final deletion without hiding it."""
    return header.deleted and header.saved <= deletion.version <= header.version


def with_final(state: FileState, deletion: Header, proof: Notice | Header) -> FileState:
    """`proof` says that `deletion` is saved."""
    if (known := state.final_deletion()) and known.version > deletion.version:
        return state
    later = [header for header in state.headers() if may_follow(deletion, header)]
    newest = max([deletion, *later], key=lambda header: header.version)
    kept = dict.fromkeys([deletion, newest])
    copies = tuple(copy for copy in state.copies if copy.header in kept)
    doubts = tuple(header for header in kept if not any(copy.header == header for copy in copies))
    high = min(state.high, newest.version)
    ended = accept.pruned(replace(state, copies=copies, doubts=doubts, notice=proof, high=high))
    return state if ended == state else ended


def upheld(before: FileState, after: FileState) -> FileState:
    """What is left of any change to a server's state, once final deletions have had their way."""
    if not (deletion := after.final_deletion()):
        return before if before.final_deletion() else after
    ended = with_final(after, deletion, after.floor_proof() or deletion)
    return before if ended == before else ended
