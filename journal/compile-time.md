# The first compilation

## Problem
With the leader, the streams and the entry in kernels, a cold `python -m cerise.reservations.precompile` took 249 s of CPU time, against 86 s
in release 0.4.0. The first `make demo` waits for it. These are single runs on a busy machine.

## Cause
Numba optimizes every function together with all that it calls, and emits machine code for it. A subroutine at the bottom of five inlined
levels was thus optimized and emitted six times, although only the kernel's copy ever runs. Of 43 s for `apply_requests`, LLVM's module passes
took 18 and code generation 11. Type inference and lowering took 5.

## Changes
| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| A subroutine stops at LLVM IR (`subroutine_compiler.py`) | `apply_requests`, CPU seconds | 43 | 21 |
| That, and five groups of kernels in parallel processes | All of `reservations`, seconds | 249 | 66, with 174 of CPU time |

Kernels are as fast as before, although their code is now optimized only once: 194, 192 and 163 ns for each record of a replayed log, against 198, 172 and 168.

The change subclasses Numba's code library, which is private. A small kernel also ran with Numba 0.62, the lowest supported version.

**Considered only:** fewer forced inlines, which would cost time on every request, and a lower optimization level for recovery code, which Numba sets only for a whole process.
