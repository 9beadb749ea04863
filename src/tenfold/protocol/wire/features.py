"""What a release adds that older servers would refuse. docs/upgrading.md has the whole procedure.

A release names each such addition here, and answers it from the start. It sends it only while the name is in
`Roster.features`, which the cooperative sees to once enough servers report it.
"""

FEATURES: frozenset[str] = frozenset()
"""Protocol 3 as first released needs none."""
