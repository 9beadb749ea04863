# Attempts at the limits of seven and four

Each entry has an argument, and the cure that was built against it, if any. An argument gives two histories in which whoever must answer hears exactly the same, so that no rule can answer both rightly.
A cure was a change to the named rule, run against the nearby tests. Each made the bug's expected failure pass, unless the entry says otherwise.

The arguments rest on three demands: seven acknowledgements are a save; four honest holders of ten serve the last one; and three holders may lie. A cure that hides a confirmed file is not taken.

## Old reads

### K25: one liar and three that missed a save

Four holders show version 1, and six are silent. Either 1 is current and six are down, or 2 is on those six and on one of the four. That one lies by sending the bytes that it would have sent in the first history.
The other three have heard nothing of 2, and a new reader remembers nothing. So serving the first history is an old read in the second. Only a save on all ten would part them. A joiner is such a reader.

**Built:** `_choose` demands seven witnesses. 17 tests failed, among them `test_four_servers_serve_reads_and_three_do_not` on real processes.

### K26: on 11 to 17 servers

`test_liars_hide_no_save_that_was_made_across_a_split_between_the_servers` shows it: a bare majority replaces holders, a writer's poll reaches the other side too, and a reader hears that side and the liars.

**Built:** a save's poll counts only councillors that know its witnesses, and tells the others ([the patch](patches/saves-tell-the-council.patch)). By the arithmetic, every read by seven witnesses then meets an honest one.
It broke none of 123 nearby tests, **but this one still failed at all five sizes from 13 to 17.** At 15, the log shows the save confirmed after a poll of eleven that knew, and then the old read. Counting shows why, though the replies were not traced. A side of A servers fills A slots, so 10 − A holders miss the save.
The reader needs all but six of the council, and so A − 6 liars from that side. Those are holders too. Together they are four witnesses in their rightful slots, whatever A is: this is K25, and knowing the true view cannot end it.

**Built:** `read_spare` is three above ten servers. That cures all five. But four of 11 servers down then hide every file, and so do four of 13 or five of 14.
Six tests failed, among them `test_any_grid_reads_with_six_holders_down` and `test_files_are_read_while_many_servers_stay_off`. That takes no liar and no split, so it stays out.

### Revoked holders and an idle device

Four revoked holders of a grid of ten are cut off, and the device has not been online since. Nothing that came after the last save has reached any of the five.
So they are exactly as they would be if the six others had died, and then they must serve. Only a roster that expires would part the two, and four survivors or an absent keeper would then hide all files.

### K30 and the rest of K31: machines that go back whole

Four machines are restored with their keys, and three others missed the last save. Each of the seven is byte for byte what it would be had that save never begun, with three servers down. Seven must serve then.
Eight founders with neither folder are likewise a new cooperative that two volunteers have yet to join. Waiting for those two would end that case and stop every such cooperative; ten would still found it anew.
Both have more than three holders that deny what they acknowledged. [The argument as first written](bugs/limits-of-forgetting.md) holds.

One such machine is K25's liar. Where only its data folder goes back, the argument did not hold, and [that is fixed](bugs/power-cut-hid-a-lost-save.md).

## An unconfirmed edit that is shown, and then dropped

### K27

Six holders show version 2, and four are silent. Either a seventh acknowledged it before four died, or the four have a twin that will win. In the first history 2 is saved, and must be served.
With one liar: four say that they knew 2 in time, and six got it late. If all are honest, ten holders must decide. They may not pass it over, since three of the six could be lying about a save. If one of the four lies, a rival can drop it.

| Built | Broke |
|---|---|
| Under seven witnesses never show an unconfirmed version | A grid of ten hid whatever was being saved when four servers failed: `test_a_grid_of_ten_goes_on_reading_what_was_being_saved_when_servers_failed` |
| Seven must have known it in time, not four | 14 tests. Ten honest holders could not decide: `test_ten_honest_holders_always_decide` |

Fences do not help against the liar. With two unfenced holders it makes the three that the rival needs, and nine or ten fences let one or two absent holders hide the file.

### K28

A copied device hears seven holders. Two have its own twin, and three the other copy's. If the three silent ones are dead, it must build on the other's, or the file takes no save although seven honest holders are up.
If they are only cut off and have its twin, readers show that. Its seven answers are the same.

**Built:** a writer never gives up its own twin. With three holders away, racing copies then blocked the file: two cases of `test_copies_that_save_at_once_each_have_their_edits_applied_once`.

### K29

A writer hears that two holders have its edit, that five refused it, and nothing from three. Either that is true, or three of the five lie and the silent three have it, so that a watcher sees seven acknowledgements.
The watcher's answers are those of any save whose writer died before the notice. One of the two must stop trusting what it hears.

| Built | Broke |
|---|---|
| The writer never gives up a refused edit | Five full disks and three absent holders hid the confirmed file: `test_an_edit_that_two_took_and_five_refused_does_not_hide_its_file_while_three_are_away` |
| A watcher needs the notice | Holders have freed the version before, so `follow` could give nothing: `test_follow_gives_what_seven_have_acknowledged_although_its_writer_died` |

Both tests are new. The first cure had passed the nearby ones.

### K33

A process is cloned, and both copies send one append. If it was cloned just after the program made the call, that is one call. If just before, the copies each made one, and both must be applied.
The copies go through the same states from the call on, and so send the same. A name drawn earlier only moves that moment. The program alone knows, and says so by `once`.

## Stalls

| Row | The same answers come from | Built | Broke |
|---|---|---|---|
| K51: two of seven show an edit, and three are away | A save on those two, the three and two liars. Passing it over is then an old read, and two shares cannot be read | Five denials pass over what under three hold | Eight tests, among them `test_three_liars_cannot_make_a_read_pass_over_a_save` |
| K51 and K54: seven cannot tell, and three are away or put up no fence | A history in which a read has shown the edit, and one in which a rival's version is about to reach those three | Seven fences suffice | The model dropped a shown version: `test_what_a_read_returns_stays_although_slots_have_changed_hands` |
| K52: the voters on twins are away | Either twin having been saved through them | [Two cures](bugs/twins-wait-for-hand-backs.md) for the further 50 s | See there |
| K53: three shares on two servers | A rival that eight have fenced out, with one spare share | Two servers make a base | The next save built on that rival, and so dropped a shown edit. `test_a_spare_share_does_not_make_a_base_of_a_rival_that_eight_have_fenced_out` now guards that |
| K53: hundreds of failed saves | Any of them having been saved, without a notice | A full holder drops its oldest unconfirmed versions | It did not cure the case, and the checker reported "pruned early" |
| K55: seven holders, and too few others | Three liars and four replaced holders, while the other side saves | A save's poll spares no answer | Eight of 14 then saved what liars could hide from the other side: `test_on_a_grid_of_fourteen_the_other_side_saves_nothing_that_they_could_hide` |
| K56: five of twelve, after seven are revoked | The seven having replaced the five and saved, before they were revoked. A revocation does not say that they did not | | |
| K56: a member says that four holders ignore it | A member who wants honest holders deposed. Their fellows hear the same from them in both | | |

A second cure for the hundreds of failed saves [has landed](bugs/piled-up-saves-blocked-a-file.md).

On a grid of 11, K55's other history has one replaced holder, three liars and three that missed the save.

## K86 to K88, with many servers

One run on real processes, on a machine that other work shared:

    python -m bench.scale run long-storm --pace 0.7 --servers 40 --files 1000 --devices 30 --processes 2 --load 0.004

| Row | Looked for | Seen |
|---|---|---|
| K86 | A busy file that takes no save | All 4,962 saves were confirmed. The longest took 8.0 s, as the storm began; on the busiest file, 0.26 s |
| K87 | Files that stay unavailable | All 4,966 reads were answered, within 3.1 s |
| K88 | Lost shares after a revocation | All 1,000 files had ten shares from 21 s after it to the end |

No answer was wrong. The load was light, with about one save a second on the busiest file, and no server was far or starved. So none of the three was reproduced, and none is ruled out at 1,000 servers.
K87's other suspect, failed saves, [no longer needs a person](bugs/read-caps-waited-for-a-save.md).
