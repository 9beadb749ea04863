# The storm on 900 servers, with members' round trips

## The problem

The field has at most 30 servers, where a device knows every one and a storm silences four. `bench.scale long-storm` on 900
servers, with round trips of 28 to 250 ms and some loss, showed what that hides. The calm was fine. When 135 servers vanished, the
save median went from 109 to 586 ms and the p99 from 0.5 to 63 s, and neither came back within the next 150 s. The history checker
found nothing wrong, but two of the 25 machines for devices ran out of memory, and their part of the record was lost.

## How the cause was found

`start_lag`, the time by which the harness begins an operation late, went from 8 ms to 1.3 s at p99. So the devices' processes
were saturated: 53 cores in place of 23. A profile of a small storm showed `Connector._tick`, `find_relay` and TLS handshakes.

Each device has connections to hundreds of servers, so about 70 of its connections fell silent. For each it tried a relay after 0.75 s, and
again after 0.25, 1, 4 and 16 s. By arithmetic that is half a million handshakes in 30 s, each paid for by the device and by a relay, and
each after a search through all of the device's links. Nearly all were for files that had seven holders anyway.

## Options

| Option | Verdict |
|---|---|
| Back off faster | The first try alone is 140,000 handshakes |
| Ask the servers whether the silent one is away | Another request and another rule, and a liar could say yes |
| Try a relay only while fewer than seven of the file's holders answer | Chosen. About one file in twenty needs it in a storm |

A silent connection is now also looked at every 2 s in place of four times a second, once its first steps are over. The harness had
turned garbage collection off, which was harmless until connections came and went. It now collects young objects.

