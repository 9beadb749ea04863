# The journal

Each entry is one decision: the problem, the options with their numbers, and what failed. It is a record of its time, and a later entry may replace it.
[The manual](../docs/design.md) describes today's product. Some entries end with details that it leaves out.

- [`bugs/`](bugs/) has a file for each bug, with its cause and what was done. Search it by symptom, with `git grep`.
- [`patches/`](patches/) has the code of designs that lost or were not finished. Each was made for the code of its day.

## Twenty to read first

| Topic | Read | To learn |
|---|---|---|
| A file | [The share format](share-format.md) | How a server checks its share with no secret |
| | [The unit of an edit](edit-unit.md) | Why a chunk has 4 KiB |
| Saving | [Racing devices](racing-devices.md) | Why a writer claims a file before it saves |
| | [Seven notices](seven-notices.md) | Why a save has a second round, and how three ways around it fail |
| | [Repeating an edit](repeating.md) | How an edit with an unknown outcome is applied only once |
| Reading | [Seven denials](seven-denials.md) | When a reader may pass over a newer version |
| | [The limits of seven and four](limits-of-seven-and-four.md) | What no protocol with these quorums can decide |
| History | [Holds](holds.md) | How earlier versions survive stolen keys |
| Servers | [The store](store.md) | Why a server has its own log and packs |
| | [Old disks](old-disks.md) | How a server notices that it was restored from a backup |
| | [Slots and councils](membership.md) | How a lost holder is replaced with no coordinator |
| | [Placement](placement.md) | Which servers hold which files |
| | [One reconciler](reconciler.md) | How missing shares are found |
| Speed | [A save with no handshake](no-handshake.md) | Why small requests go as datagrams |
| | [What the slowest saves wait for](what-the-tail-waits-for.md) | Where the time goes on home lines and hard disks |
| | [Combined appends](combined-appends.md) | How a hundred devices share one ledger |
| | [A thousand servers through a storm](a-thousand-servers.md) | What breaks at full size |
| Names | [Directories](directories.md) | How a directory is an ordinary file |
| | [A synced folder](synced-folder.md) | Why programs work on the local disk |
| Testing | [Checking the promises](checking.md) | How the simulator and the checker find faults |

The sections below list every entry.

## Format and sizes

- [The share format: a tree of pieces in each chunk, one sparse tree over the chunks](share-format.md)
- [The unit of an edit: 4 KiB chunks](edit-unit.md)
- [Insertions and removals](insertions.md)
- [Opening a chunk in one pass](opening-in-one-pass.md)
- [The bytes of a small edit](shortened-writes.md)
- [Who saved a version](authors.md)

## What saves and reads guarantee

- [Racing devices](racing-devices.md)
- [Never older data: seven denials, and reads that stay](seven-denials.md)
- [A save goes on waiting for seven stored notices](seven-notices.md)
- [Lost notices, and deletions that stay](lost-notices.md)
- [What seven of ten, and four, cannot decide](limits-of-seven-and-four.md)
- [Attempts at those limits](attempts-at-the-limits.md)
- [When a writer may say "not applied"](refusals.md)
- [Repeating an edit exactly once](repeating.md)
- [A claim that two copies of a device use](twins.md)
- [What one liar could still do](liars.md)
- [Keeping earlier versions](earlier-versions.md)
- [Telling an outage from a queue](giving-up-in-an-outage.md)
- [Two readers that mixed versions: `follow` and DuckDB](appended-and-size.md)
- [A time gives its own version, or an error](exact-times.md)
- [History that no key can erase](holds.md)
- [How holds outlast repair and hand-overs](holds-through-repair.md)
- [What a holder keeps, and what a file contained](what-a-midnight-had.md)
- [A read shows only what stays, as far as seven holders can decide](only-what-stays.md)
- [Restoring after a theft](restoring-after-a-theft.md)
- [Write caps that are given out after an erasure](caps-after-an-erasure.md)

## Small saves

- [The path of a warm save](save-path.md)
- [One round trip for a session's first save](first-save.md)
- [Saves that take a third round](first-saves-of-old-files.md)
- [Saves that meet on one open file](following.md)
- [Rounds that a save need not take](rounds.md)
- [Polling with a round, not after it](early-polls.md)
- [The slow tail: how many servers to ask](slow-tail.md)
- [The slowest 1% of saves in the field](field-tail.md)
- [History is not what makes the slowest saves slow](history-and-the-tail.md)
- [What the slowest saves and reads wait for](what-the-tail-waits-for.md)
- [Giving far servers at most three slots: not built](far-servers.md)
- [One small save, by each way in](ways-in.md)
- [One sync for each round, and the log on flash](one-sync-a-round.md)
- [The device's part in the slowest saves](device-side-of-a-save.md)

## Busy files

- [Combining the appends of many devices](combined-appends.md)
- [The busiest file could not drain a backlog](busiest-file.md)
- [One busy writer, interrupted three times a second](interrupted-writer.md)
- [New names in a busy directory are combined, as appends are](combining-names.md)

## Large transfers

- [Bulk transfers](bulk.md)
- [A large save goes to seven holders first](seven-first.md)
- [Sending a large save once](sending-a-large-save-once.md)
- [Repeating an interrupted upload](resuming.md)
- [What a small file costs to send](small-files.md)
- [Trees of small files: one step up, an index of names, and an older `stat`](trees-of-small-files.md)
- [A device that is short of processor time](busy-device.md)

## Processor time

- [What a save waits for, and what the device does for it](device-work.md)
- [A device's processor time for a small save](device-time.md)
- [A server's part in a save](server-path.md)
- [Half a holder's work for a small save](half-the-work.md)
- [A server's way from a datagram to its reply](request-path.md)
- [A small read: the device's time, and whom it asks for chunks](read-path.md)
- [The processor time of a small save, with two rounds](processor-time.md)
- [Trials on every packet that were not kept](packets-and-wake-ups.md)
- [Why a small command takes 250 ms, and what would shorten it](command-start.md)

## The network

- [The wire](wire.md)
- [Connections on home lines](connections.md)
- [A save with no handshake](no-handshake.md)
- [Sessions that outlast a longer silence](long-sessions.md)
- [One socket, one timer, one record of a request](one-socket.md)
- [Servers that nobody can call](closed-servers.md)
- [Ten writes on one thin uplink](uplink.md)
- [Small saves on a thin line](thin-lines.md)
- [Uploads beside other programs, and replies on a thin line](crowded-lines.md)

## A server's disk

- [The server's store](store.md)
- [The store on a full hard disk, and under damage](store-disk.md)
- [The store's work for a save, a read and an upload](store-work.md)
- [Rows stay on disk, in a catalog that uses its blocks again](rows-on-disk.md)
- [A large map is written in pages, in a pack of its own](paged-maps.md)
- [A copy's gaps are a bitmap](gaps-as-bitmaps.md)
- [Incomplete shares](incomplete-shares.md)

## Membership

- [Ten slots and a council, without leases](membership.md)
- [Rings, balance and room](placement.md)
- [Knowing that a disk is old, and what that allows](old-disks.md)
- [Telling an interrupted write from a lost save, and going on when nobody can](lost-disks.md)
- [Returning servers and their slots](returning-servers.md)
- [Voting before adopting the group](voting-before-adopting.md)
- [Bringing membership's work near the least that is needed](membership-work.md)
- [Rosters that descend from each other](roster-descent.md)
- [A roster that scales](a-roster-that-scales.md)
- [A server never guesses whether a disk will return](no-guessing-about-disks.md)
- [Ten councillors record a takeover, and eight sign it](too-few-change-the-holders.md)
- [A group's decisions as one pure function](pure-duty.md)
- [Replacing the holders that block a save](roll-calls.md)
- [Waiting out a wide outage](waiting-out-a-wide-outage.md)
- [Stand-ins that adopt nothing, and holders that return at once](unpaid-debts.md)
- [Taking no slowness for failure](slowness-is-not-failure.md)
- [A revocation on busy servers](renewing-on-busy-servers.md)
- [Votes and processor time after a revocation](votes-while-renewing.md)

## Repair

- [Finding missing shares without visiting files](repair-digests.md)
- [One reconciler](reconciler.md)
- [The order of repair](repair-order.md)
- [Repair and scrubbing beside members](repair-beside-members.md)
- [Rebuilding a file once for all its missing shares](rebuilding-once.md)
- [Audits among fellow holders](audits-among-holders.md)
- [A server without shares passes audits by fetching from its fellows](borrowed-proofs.md)
- [What repair and history do in a storm](repair-in-a-storm.md)

## Scale and overload

- [Following the bottleneck to 900 servers](scale.md)
- [A thousand servers through a storm](a-thousand-servers.md)
- [A thousand full servers](a-thousand-full-servers.md)
- [Where a save's time goes, on 1,000 servers](where-the-time-goes.md)
- [Nights off, revocations and full disks](after-the-storm.md)
- [The storm on 900 servers, with members' round trips](storm-on-home-lines.md)
- [What servers say to each other in calm](chatter.md)
- [No work starts without credit](credit.md)
- [Refusing overload at the device](overload-at-the-device.md)
- [A late server does first what somebody waits for](late-servers.md)
- [A surge waits, and a flood is refused](surges-and-floods.md)
- [Why a flood was served less than with 0.7.0](stalls-in-a-flood.md)
- [No event costs work for each file of a group](work-for-each-file.md)

## The cooperative

- [Joining with one code while the cooperative's key is offline](joining.md)
- [Quotas that servers check for themselves](quotas.md)
- [Servers in homes: a changing address, a cap, and upgrades](volunteers.md)
- [A monthly limit on traffic](monthly-traffic.md)
- [Shutting out a stolen device](stolen-devices.md)
- [Replacing the keeper](succession.md)
- [Rules for rare recoveries](rare-recoveries.md)
- [Shutting older devices out](shutting-older-devices-out.md)
- [A thief with the keeper's key cannot destroy files](approvals.md)
- [Members' ids and authors' keys are in signed lists](members-ids-and-authors.md)
- [One configuration, and one feature for each release](one-configuration.md)

## Directories

- [Directories](directories.md)
- [Directory format 3](directory-format-3.md)
- [Keeping names, files and quota in step](names-and-space.md)
- [One module for what a row counts as](rules-for-a-row.md)
- [Moves that keep everything in the tree](moves.md)
- [A move takes effect at one save](atomic-moves.md)
- [Saving by renaming](save-by-renaming.md)
- [Keeping a cap through a rename](pointers.md)
- [A rename over a file takes effect once](renaming-once.md)
- [`unshare` seals its tree instead of searching it](sealed-unsharing.md)
- [Links that lead out of a tree that is being unshared](links-out-of-an-unshared-tree.md)
- [What leaves a share is copied, under one verdict](no-key-leaves-a-share.md)
- [Sharing with named people, by one grant file for each](named-people.md)
- [One file through fresh keys](one-file-through-fresh-keys.md)
- [Untying the directory code, without changing what is stored](untying-directories.md)

## The trash

- [A trash that 0.3.0 can live beside](trash.md)
- [The trash keeps every name, and decides when it restores or expires](trash-decides-late.md)
- [A tree expires one directory at a time, and what has changed stays](expiring-trees.md)
- [Whoever ends a file copies it for its removed hard links](removed-hard-links-get-copies.md)
- [A file does not end under a removed hard link](removed-hard-links-refuse.md)
- [A deleted tree goes to the trash in one step](whole-trees-to-the-trash.md)
- [Room: no save deletes the trash](room.md)
- [A save that would land in a trash is refused](saves-in-the-trash.md)
- [Everything in a trash refuses saves, and the row says when that is still to be done](notices-follow-the-name.md)
- [Emptying deletes an entry only as it was removed](emptying-is-expiring.md)

## The synced folder

- [A synced folder](synced-folder.md)
- [The synced folder in rare cases](folder-rare-cases.md)
- [Who writes to the change log, and how far it reaches back](change-log.md)
- [What a synced folder checks before it acts](folder-checks.md)
- ["All synced" is true](folder-status.md)
- [What was left out stays out](left-out.md)
- [Shared directories inside a folder, and directories left off a device](folder-links-and-skips.md)
- [A synced folder with 50,000 files](large-folders.md)
- [A database belongs to folders or to mounts](databases-have-sides.md)
- [A synced folder never erases a last copy](folder-bin.md)

## Other front ends

- [The command line, the blocking API and fsspec](front-ends.md)
- [An app for members](app.md)
- [Links that open in a browser](links-in-a-browser.md)
- [The mount: what two devices may do to one file](mount.md)
- [The mount: round trips that programs wait for](mount-round-trips.md)
- [An open file on the mount has one identity](one-inode.md)
- [The fsspec connector refuses archives, and writes past caches](fsspec-without-its-insides.md)
- [Wheels and Windows](installing.md)

## Checks and reviews

- [Checking the promises: the checker, the simulator, and what they found](checking.md)
- [Checking the promises from outside](audit.md)
- [Checking release 0.6.0 from outside](checking-0-6.md)
- [Checking release 0.8.0 from outside](check-of-0.8.0.md)
- [Timing 0.8.0 beside 0.7.0, the baseline and Ceph](timings-of-0.8.0.md)
- [What the bugs of 0.8.0 have in common](causes-of-the-bugs-in-0.8.0.md)
- [What the fixes of 0.9.0 cost the main job](timings-of-0.9.0.md)
- [Random histories of every command that changes names](random-histories-of-names.md)
- [A review of the design of 0.2.0](design-review.md)
- [A second reading against the threat model](security-reading.md)
- [Promises that had weakened](weakened-promises.md)
- [The older tests that 0.8.0 changed or removed](tests-replaced-for-0-8.md)
- [The older tests that 0.9.0 changed or removed](tests-replaced-for-0-9.md)
- [Old bugs, upgrades and installs, checked for 0.8.0](cases-and-upgrades-of-0.8.0.md)

## Figures of earlier releases

- [The baseline](baseline.md)
- [The figures of release 0.1.0](first-release-figures.md)
- [The figures of 0.2.0](second-release-figures.md)
- [The figures of 0.3.0 to 0.5.0](figures-before-0-6.md)
- [The figures of 0.6.0, and of 0.8.0 before its speed work](figures-of-0-6.md)
- [Figures that were not timed again with 0.8.0](figures-not-timed-with-0-8.md)
