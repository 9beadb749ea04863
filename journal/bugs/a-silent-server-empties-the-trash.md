# With one server silent, a save near the quota deleted too much trash, or failed

Two reproductions on real processes showed it. Four members save a file, remove it, and repeat until their trash has to give way.

| Grid, with one server paused | Release 0.7.0 | Now |
|---|---|---|
| 25 servers, files of 600 kB, a quota of 3 MB | 9 of 64 saves took at least two files too many, and 3 were refused | 0 and 0 |
| 14 servers, files of 6 MB, a quota of 30 MB | 3 to 5 of 32 saves ended as "unavailable" | 0 |

Each "now" is one run, on a busy machine. The first also explains a member with 1 MB of files being told that 5.39 MB of 3 MB were used.

## Causes

1. **Attempts piled up.** Some holders took a new file while others were still counting, so the device tried again. Each attempt drew new salts and was stored as another whole copy.
   From six copies on, a holder charges for all of them. It then refused with the inflated number, and the device freed that much.
2. **Every count waited for the silent server,** 2 s for its usage and 3 s for its word on the new file. The result was trusted for 1 s, so most attempts met "busy".
3. **Three refusals were no verdict.** A holder with few of the member's files accepts without counting. With three refusing and one silent, seven could not be had, but a refusal needs four.
4. Found while reading: the lack was taken from the middle one of the refusals. Of four refusals three may be lies, so liars could choose how much trash went.

## What was done

- An attempt that is repeated keeps its salts, and a holder stores a version whose records it already has on top of that copy. Eight attempts at 100 kB were charged 320 kB of a share, and now under 54 kB.
  This also covers attempts that pile up in an outage, which leaving them out of the refusal would not have. It changes no message.
- A count waits for a server only as long as that has not already been silent. The second count beside a paused server took 5 s in the simulator, and now under 1 s.
- If a version fails, some holder has refused it for the quota and seven holders answer, the device counts its usage itself. If that bears the refusal out, the trash gives way or the quota is named.
- Each of the three numbers in a refusal is now the fourth most severe, so an honest holder vouches for it.

## What failed

- **Sharing records on the server alone did nothing.** The guess was that attempts have the same root, as those of a large upload do. Small saves drew random salts each time.
- **The device's count alone made the second case worse:** 8 of 32 saves were unavailable. Five files of 6 MB pass 30 MB by only 30 kB. A server that holds all of them knows that exactly, while
  the device's count cuts the three highest reports down and guesses at the silent server. The refusers' figure is now believed up to an eighth above the device's own.
  So three liars, together with a silent holder, can make trash give way within an eighth of the quota.
- **The highest usage that the other reports allow** needs no such margin, but is 1.2 times the truth on 14 servers and 1.7 times on 900. It was not built.
- The first simulator tests passed without the fix, because repair brought the refusers an empty copy, which the next attempt then fitted into. They now hold repair back.

## What is left

Only a file's owner may ask for their usage. So a colleague's save to that file still ends as "unavailable" in the third case.
A count does not say which files are in it, so a new file that only just fits can still be refused once, with the trash untouched.
