# Model distribution

Times are from a 32-core machine that was shared with other work, one run each.

## The problem

99% of 9,000 sites must hold a model within 60 s of publication. As float32 that is 108 GB (the initial plan's figure); the 8-bit inference file makes it 27 GB.

## Notification

| Option | Result |
| --- | --- |
| Periodic polling (considered only) | Adds up to one period of delay |
| A push stream (considered only) | Its messages answer no nonce, so it needs a second exchange for the time |
| **Long polling with a fresh nonce** | One request is the notification, the time confirmation and the site's fallback report |

The server is the gateway's HTTP server, so the limits before authentication exist once. Model responses are `private`, because a shared cache would answer requests without a token.

The first complete run met the target: p99 16.3 s with four site processes. Those processes are the limit, and real sites do not share a core, so we did not tune further.

## A simulator that never stopped

With 2,000 sites and 10 s rounds, `cerise site simulate --duration 25` was still running after 9 minutes. The downloads alone needed more than one core. Up to 56 ran at once, so each turn of the event loop was long, and start-up yielded once per site without looking at the stop request. Now one download per operator runs at a time, start-up does not yield, and a step checks for the stop. The same command ends after 28 s.

Every stack sample had been in the append to the body buffer, so the client now joins the parts once. That was a wrong guess as far as we can tell: the benchmark's p99 was 20 s after both changes, at a higher machine load, against 16 s before, and CPU per copy is 7 ms. We claim no gain for it.

## Threads

In the first demonstration run the sites decided 11 simulated hours in 36 s, and the run used 620 s of user time. With BLAS limited to one thread in the simulator, they decided all 24 and it used 407 s.
