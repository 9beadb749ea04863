# One near server could hold a fast line down

The gauge (`net/gauge.py`) cuts the rate on the first answer that shows a thin line, and a quicker answer takes the cut back. But it took back only the number.
The old rate stayed as a *gauged* one, which is a ceiling, and each burst began its lifting afresh. A server with a thin line of its own could do that as well as a liar.
The test of three liars looked only at the gauge, and not at the pace behind it.

Seconds for ten shares of 300 kB, in five saves one after another, on a simulated line of 200 Mbit/s:

| The nearest server | First | Second | Fifth |
|---|---|---|---|
| Is honest | 0.22 | 0.17 | 0.13 |
| Lies | 0.79 | 0.43 | 0.26 |
| Lies, and the pace is put back as it was | 0.26 | 0.17 | 0.17 |

To wait for four answers before any cut would also do. It was not built, since a thin line's queue fills in that time.

If all five nearest servers lie, each burst cuts the rate again, and a document took 4.7 s for 0.05. The echoes trust four peers in the same way.

Shortened requests were tried too: 300 seeds of lost, repeated and late packets, restarts and dropped texts (`tests/net/test_shortening.py`) found nothing.
