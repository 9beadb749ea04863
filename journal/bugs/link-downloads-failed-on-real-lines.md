# A link's download failed on a poor line, or beside other recipients

**Found by** an independent reviewer of 0.8.0 and an independent tester who tried other products' public bug reports, in Chromium.

| Seen | Cause | Fix |
|---|---|---|
| Four people downloaded together from a link for three, and none got the file | The allowance was checked at the start, and charged run by run | A download's first run sets aside all that it needs, on the daily limits too |
| A link for three gave only two the file if replies were lost | Each request was charged | The page names its download, which is charged for its file once |
| 30 s without a line ended a download | The page gave up after four pauses | It tries for as long as it is open, and says that it is waiting |
| A download hung for good after a router's restart | `fetch` had no limit | A request ends after 30 s without a byte |
| Four slow recipients held up a fast one | Each held six of the link's 16 turns until it had taken the replies | A turn ends with the fetch. Replies are bounded apart, and a slow line has only one or two under way |
| `--listen [::]` refused IPv4 | asyncio sets `IPV6_V6ONLY` | The gateway makes that socket itself |
| Text in Windows-1252 was shown garbled | It was decoded as UTF-8, leniently | The page says to download it |
| A caller could choose its address behind HAProxy | The first `X-Forwarded-For` line was read | The last is |
| `--page …/index.html` was signed as a folder | | The file's name is dropped |
| A jump of the gateway's clock reset every allowance | It forgot accounts by its own date | It asks the servers too |

**Options.** Setting aside at `open` was rejected, because the page also opens a file only to learn its size. A row in the ledger for each run would tell repeats exactly, but lets a stranger fill it. One counter for each download is enough: beyond its file and some spare bytes, it is charged like another. The spare is a quarter of the file, or for a small one three times the file up to 32 MiB. So a recipient who cheats gets 1.25 times what was allowed of a large file, and four times of a small one.

Smaller runs on a slow line would waste less at each drop. Fewer runs at once do nearly the same, and need no change to what is fetched.

**Cost.** A download that is abandoned holds its part of the allowance for five minutes. The gateway may have 512 replies in memory where it had 128. Requests now come from the page and not from its workers, since only one place can count them.

**Left.** Nothing here was tried in Firefox, or behind a real proxy.

**Tests.** `links/test_downloads.py`, and three in `links/test_gateway.py`.
