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

## Details for maintainers

**Frame kinds and methods.** The following travel in node frames, and their frame kind or method number is their version. An
incompatible change takes a new one. An added field with a default does not, because receivers ignore
fields that they do not know, except in signed statements and key generation messages. Kinds 1 to 31 belong to
Raft, 32 to 47 to streams, 48 to 63 to gateways and 64 to 127 to training rounds.

| Format | Current number | Defined in |
| --- | --- | --- |
| Raft messages as MessagePack. Version 5 sends all of them so | Kind 2 | `raft/core/messages.py` |
| Raft's Append and its response, from version 6. A member accepts them at any time | Kinds 3 and 4 | `raft/core/wire.py` |
| Packed records, in stream frames and log entries | That of the frame or entry | `reservations/table/packing.py` |
| Stream frames with a fixed header (kind 34, first byte 0xC1) | 6 | `reservations/peers/frame.py` |
| Earlier stream frames (kind 34, MessagePack) | 5 | `reservations/legacy/stream_frames.py` |
| Gateway frames | Kinds 48 to 52 | `protocol/replica_wire.py` |
| Repair of sealed files | Method 49 | `reservations/node/server.py` |
| Confirmation of a region's log by `cerise node resume` | Method 50 | `protocol/replica_wire.py` |
| Control calls | Method 48 | `protocol/replica_wire.py` |
| A replica's endorsement of a gateway's key. Clients ask for it only under version 6 | Method 60 | `identity/key_proofs.py` |
| A gateway's subscription to changed shifts. A 0.4.0 replica refuses it, and sites then poll | Method 53, frame kind 53 | `protocol/replica_wire.py` |
| Calls to aggregators | Method 64 | `rounds/protocol.py` |
| Manifest distribution, and status for the administrator | Methods 1 to 3 | `runtime/gossip.py` |
| Preparing a recovery, on the manifest port | Method 4 | `reservations/node/recovery_service.py` |
| The progress of a move or growth, on the manifest port | Method 5 | `reservations/node/membership_service.py` |
