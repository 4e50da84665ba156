# Why a saturated leader stayed saturated

## Problem
On [separate machines](separate-machines-0.5.0.md#five-and-ten-times-the-load), a successor that lost 0.3 to 1.1 cores made 74 entries a second for 30 s. A commit took 89 ms, which is
over six steps, and an iteration up to 400 ms, although no Python phase took over 24 ms.

## Causes
- **One step for each acknowledgement.** The first frame after a late step goes to Python, which ran a whole step for it at once. That step made the next buffered frame late too. So the steps
  followed each other without a poll, which was the long iteration, and each of them saw only one further acknowledgement. Python now requests a step, which sees all frames.
- **The backlog rule had no effect on long steps.** A leader with committed entries to apply proposed only 4 ms after its last entry, and a full step takes longer. It now also applies two entries for each that it proposes.
- **Heartbeats in the interpreter.** After each late step Python called `send_appends` uncompiled, which took 9% of the loop.
