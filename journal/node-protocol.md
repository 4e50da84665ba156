# Nodes of different releases

## Problem
A gateway of 0.1.0 connected to replicas of 0.2.0 and was ready. Its frame kind was unchanged, so four 48-byte
requests were parsed as three of 64 bytes, and one of them revoked another shift. The rule had been that an
incompatible change takes a new frame kind. It depends on somebody noticing each change.

## Options
| Option | Result |
| --- | --- |
| A new frame kind for each changed frame | The old rule, which failed. It also refuses only at the first such frame, after the node looks ready |
| Raise the version byte of every frame | Considered only. Earlier commands could then no longer publish a revocation or list rounds |
| A greeting frame | Considered only. It needs a state on each connection, and an old peer fails on an unknown kind without a useful message |
| ALPN in the TLS handshake | Chosen. It costs no round trip, both ends know the result before the first frame, and a node can offer a range |

The manifest port accepts every release, so that revocations always spread. Commands use an operator's
certificate, so an aggregator cannot refuse an old operator at the handshake. It refuses the calls that only an
operator's process makes.

A test runs the gateway of each release against new replicas. [rolling-upgrade.md](rolling-upgrade.md) builds on the range.
