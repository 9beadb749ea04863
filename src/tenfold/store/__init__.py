"""A server's disk. docs/design.md explains how the parts fit together, and docs/format.md has the layouts.

| Operation | Reads | Syncs |
|---|---|---|
| Comparing with other servers, or saying which version is newest | 0 | 0 |
| The first request about a file that has not been used lately | 1 more, for its row | 0 |
| A claim or a small save | 0 | 1, shared with those that arrive meanwhile |
| An upload's commit | The base's hashes beside it | 2 |
| A notice | 0 | 1, beside that of each note (`notes.py`) |
| A cold chunk and its proof | 2; 1 in a file of up to 1.5 MB that was saved whole; 3 after many scattered edits | 0 |
| A checkpoint | 1 for each cold map that has had some 50 edits | 6 |
| A start | The heads, the logs, and the rows of the files in those | About 8 |

A save reads nothing but the row. It brings the hashes beside its path, and those join the row's tree until they are
folded into a map.
"""
