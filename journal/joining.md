# Joining with one code while the cooperative's key is offline

## The problem

A member or a volunteer must join with one code and two commands, and the key that admits them is on an unconnected
machine. If the newcomer made their own key, it would have to travel to the cooperative and a pass travel back: two
messages and a wait.

## Decision

The cooperative makes the newcomer's key, and the code holds it with its pass. That key only connects and pays. What
opens a member's files derives from a second secret, made on their device when it joins, so neither the cooperative nor
a reader of the invitation mail gets their aliases. The recovery code is the same record with that secret filled in,
and one command takes both.

The cost is that an invitation stays valid. Whoever finds one can spend that member's quota, or pose as that server and
be one of the three liars that the protocol survives, until the key is revoked. Setting a founder up a second time from
its invitation gives an empty disk that claims to be original, which is the same fault as a rolled-back disk.

## How a newcomer gets the roster

| Option | For | Against |
|---|---|---|
| The whole roster in the code | needs no network | 2,900 letters on ten servers, and it grows with each |
| A few servers to ask | 1,000 letters on any grid | founders have nobody to ask, and no running server has yet heard of a new one |

Members get seven servers to ask, and servers get the roster, as a file. A new server then carries the new roster to
the others, so admitting one needs no separate step to publish.

## The text of a code

A checksum of the whole can only say "wrong" about a thousand letters. Each block of 30 has two check letters, and the
length comes first, so the message names the block, tells a typo from a cut, and the words of a mail around the code
are ignored. The test changes, drops and inserts a letter at every place: all are refused, and over 99% are placed in
their block. Blocks were first joined by dashes; a code broken before a dash then reaches the command line as an
option, so they are joined by dots.

## Key files without a checksum, as of 0.6.0

Files from before 0.3.0 have none. In those, the pass proves the seed and the cooperative's key, the roster proves the cooperative's seed, and a
member's key is checked against their name when their code is printed. Nothing proves a member's secret or device key, or a quota in the
list of members. A device's file gets its checksum once it has been used on the grid, and the list at the next invitation.

## Details that the manual leaves out

The keeper's commands refuse a table's row that could be either of two members, and a table whose mail addresses or surnames are under another heading.
