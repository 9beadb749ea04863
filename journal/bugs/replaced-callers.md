# Healthy servers had themselves replaced after a storm

A server that four fellows keep calling, and that none of them replies to, concludes that it cannot call out. If it has
not caught up, it then refuses heartbeats, so that it is replaced.

Holders that had been replaced called their old fellows when they came back. They had left beats unanswered while they
were away, and were sent no more, so they could never reply. From 15 s after four of them returned, all six survivors of
a simulated group believed that they could not call, for 20 s. In a storm many servers are still adopting some group at
that time, so they refused heartbeats, and a second wave of replacements followed.

Only present fellows count now. The test is in `tests/simulation/test_replaced_holders.py`.
