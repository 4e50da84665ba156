# Merging the copies of a request

## Problem
On 18 machines, repeats raised a stalled leader's input to 2.2 times the offered rate (a figure from the initial plan). A site repeats on its other
gateway after about 80 ms of silence, and after an election both gateways send everything that is unanswered.

Reading the code showed a second cause. A row has room for one waiting request. A copy from the other gateway displaced the first, whose gateway was told
to repeat, which 10 ms later displaced the copy. So the two took turns until the decision, and each turn was a record in the log of three replicas.

## Design
The leader keeps each queued reservation, cancellation and acknowledgement in a direct-mapped table of 65,536 slots, until its final response. A request
with the same bytes becomes a copy, and gets the first one's responses under its own tag. It costs no search and no entry, so overload does not reject it.

| Option | Assessment |
| --- | --- |
| Several waiters in the row (considered) | Changes the stored format, and each copy still enters the log |
| Drop the copy (considered) | The first gateway may be the one that has failed |
| An exact hash table (considered) | Needs deletion and a bound. A lost slot only loses a merge, so a cache is enough |
| A digest instead of the request (considered) | A quarter of the memory, but a released copy needs the bytes, and an ID with other fields must get its error |

## What the first design missed
- **A copy must not get a stale answer.** A deposed leader may still apply an entry that committed long ago. A request that entered the log cannot be answered
  from it, but a copy could, for instance with `accepted` after the site's cancellation through the new leader. So a copy only takes responses from an entry
  that was proposed after its arrival. Otherwise it is queued. That affects copies that arrive during the deciding entry's commit.
- **A cancellation can last for minutes,** while a participant is unreachable. Its copies would have got `unknown` instead of `cancelling`. After that interim
  response, a copy waits for only half of the deadline, and is then queued.
- **A batch is decided in order.** If its first request were merged with one that awaits a sealed row, and its second were queued, the second would overtake.
  So a request is merged only if the rest of its batch is.
