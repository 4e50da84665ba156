# One table of shift transitions

## Problem
Nothing listed a shift's states and transitions. The kernels tested statuses in a dozen places. `merge_outcome` had a cyclomatic complexity
of 42, two messages meant something else with a certain reason, and two functions changed a replicated row for a moment to encode a message.

## Options
| Option | Verdict |
| --- | --- |
| A table of actions, and one dispatcher (considered) | Kernels are inlined, so each call site would compile every action |
| A table that only documents (considered) | It would drift from the code |
| **A table of permitted transitions, which the kernels' guards read** | `has_transition` is a shift and a mask. A missing row disables the transition |
| New codes for the two overloaded messages (considered) | Stored logs and running hashes have the old bytes, and both messages only repair what versions before 5 wrote. They are translated in one module instead |

The rows for an unknown shift, and those of RESTORE and RELEASE, are not guards: those messages are merged, in any state but refused.

## The model
`tests/reservations/shift_model.py` is the protocol in 130 lines of Python. The test takes 12,000 random steps in both, and compares every region's
states and every stream after each. The transitions that it sees must be exactly the table's.

It models no capacity, flexible request or recovery; the simulator checks those. Its first run differed in one case, and the model was wrong: the
replacement of a refused shift is invalid only once that refusal is protected, and is refused before. The test now omits that request.

The recorded logs of all four releases replay to the same messages, answers and exports after the change.
