# Kernels that call each other through pointers

## Problem
The busiest leader of 0.4.0 spent 71% of its time in the interpreter and 3% in kernels (from the initial plan). The cost was spread over
the transport, Raft, the leader and the state machine, so all four had to run compiled, in one pass.

The prototype of that pass was one kernel. Numba copies every callee into its caller's compilation, so any edit would have recompiled the
rule kernels, which take about two minutes. The transport would also have had to import the layers above it.

## Options
| Option | Verdict |
| --- | --- |
| One kernel for each role (only considered) | Compiles the rules once more for each role, and inverts the imports |
| `numba.cfunc` pointers (only considered) | An exception is printed and swallowed, so a violated invariant would not stop the node |
| Numba's first-class functions (only considered) | They are experimental, and an array of records cannot hold one |
| **A pointer to the kernel's own entry point** (chosen) | The call uses Numba's convention, so exceptions propagate. Each side is cached by itself |

A stage takes a reference to its state, a byte view and up to three integers. A table row holds the two addresses, and an empty row
returns `NEEDS_PYTHON`. That one rule let each component be compiled separately and in any order: the cluster ran at every commit, with
Python for the stages that did not exist yet. It also serves the rare content and the previous cluster version.

## What the compiler forced
- **Views.** Without reference counting, a compiled function may return only an array that it was given. Functions that return a view are
  therefore inlined before type inference (`compile_view_subroutine`), and the few primitives are written in LLVM IR, each beside a
  Python version. Python callers and uncompiled tests use that one.
- **Replaced arrays.** A frozen table or a grown ring replaces arrays that stages hold. A reference keeps its address and has its
  descriptors rewritten, and references nest by pointer. Rebinding every stage after each replacement was the alternative (only
  considered); one forgotten holder would have written to freed memory.
- **Bounds checks.** The cache's key omitted `NUMBA_BOUNDSCHECK`, so a fuzz test would have loaded unchecked code without notice. It is now
  part of the key. The views of `native/buffers.py` check their range always, at two comparisons for each view.

## Details for maintainers

**A replica's stages, in order.** A stage is a kernel that is called through a pointer. A replica has these:

| Order | Stage | What it does | Code under `src/cerise` |
| --- | --- | --- | --- |
| Frame | Requests | Queues a gateway's requests on the leader | `reservations/leader/stages/admission.py` |
| Frame | Stream | Buffers another region's prepares, votes and outcomes | `reservations/peers/receiving.py` |
| Frame | Raft | Appends the leader's entries, or counts a follower's acknowledgement | `raft/kernels/stages.py` |
| Step | Raft | Calls the following, in this order | `raft/kernels/step.py` |
| 1 | `reap` | Counts the finished log writes, which may commit earlier entries | `raft/storage/log_writer.py` |
| 2 | `input` | Reads the gateways and regions, whose frames do not wake a busy leader | `transport/engine/receiving.py` |
| 3 | `timer` | Every 10 ms, sends heartbeats to the regions and finds overdue votes | `reservations/leader/stages/timers.py` |
| 4 | `propose` | Composes an entry in the log's ring, at most every millisecond | `reservations/leader/stages/proposal.py` |
| 5 | `flush`, `write` | Sends the entry to the followers, and starts writing it | `transport/engine/sending.py`, `raft/storage/log_writer.py` |
| 6 | `apply` | Decides a committed entry, on every replica | `reservations/apply/entries.py` |
| 7 | `deliver` | Sends that entry's answers and messages, on the leader | `reservations/leader/stages/delivery.py` |

A gateway binds its own stages to the same engine. Aggregators use Raft's, with their application in Python.
