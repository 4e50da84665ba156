# Records

## Problem
One 48-byte record served twenty kinds. `free_kw` held a time, `reason` a route mask and
`gateway_index` window bits, and flexible requests needed 26 more bytes. Log entries of release
0.1.0 had to keep their effects: a replayed entry must send the same messages, or the peers' running
hashes differ and the stream halts.

## Options
| Option | Result |
| --- | --- |
| One 96-byte message with every field (considered) | Doubles the bytes of three messages for each participant. At 1.7M shifts a second that is about 2.2 GB/s of log writes on one machine, above the disk. Old hashes would need an encoder for the old layout |
| Messages of variable length (considered) | Smallest, but every sequence number, ring and chunk boundary counts messages |
| **48 bytes, a type for each kind, and a TERMS message before a flexible shift** | Plain shifts send the same bytes as before, so nothing in a stream is converted. The receiver keeps the last TERMS in replicated state, so a chunk may end anywhere |

Requests grew from 48 to 64 bytes and rows from 80 to 144. Sealed files pack constant columns, so
the zeros of a plain row cost no disk. A row's revision grew to 32 bits: each refused replacement
changes the old row twice, so one byte would wrap after 127 attempts.

Two checks of a peer's messages are new. They are skipped for entries of version 2, which must have
their original effect. `tests/compatibility/test_transitions.py` replays random entries, snapshots
and three forced recoveries that release 0.1.0 recorded, and compares the hashes after each entry.

The cost in speed is in [State machine speed](state-machine-speed.md).
