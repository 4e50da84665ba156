# A flexible request and a quota that its hint omits

**Problem.** A hint has at most 512 ranges of site shares, and none for a site that holds nothing. With 599 sites that each used 10 kW of a transit line,
the source chose a start that the site's share excluded, and answered `quota` although the next start was free. A client that heeds `quota` gave up.

| Option | Result |
| --- | --- |
| Plan again under a new attempt number | Only considered. Holds and recoveries would need attempts, and the answer a second round trip |
| Answer `contended` whenever the request has another choice | Only considered. The retry makes the same choice, so it never ends |
| Add the vote's allowance to the source's hint | Only considered. The next hint, 100 ms later, replaces it, and one vote tells of one interval out of up to 577 |
| The owner puts refused sites first in its hint | Only considered. They compete for the same 512 ranges, and a site without a row needs ranges too |
| **The vote names the excluded starts, and the source remembers them** | Built |

The prepare already carries the earliest and latest start, and a no vote has an unused `granted_kw`. So the owner counts the excluded starts on both sides of
the chosen one, and one vote settles a line. The source keeps 4,096 such ranges for 60 s, by site, line, duration, minimum power and replaced shift.

**Retries end.** `contended` needs a vote that the source did not know when it chose, and a choice that no vote excludes. Each such answer therefore
removes at least one choice. With none left, the source asks for the first choice again, and passes on `quota`. That also notices a share that has been freed.

- A first design answered `contended` only if the hints had promised the choice. But a hold is subtracted from the hints until the next one arrives, so an
  immediate retry can find no hinted choice. The fallback search therefore avoids the remembered starts too.
- The cost: a request with a second route gets one `contended` before `quota`, even if the hints show both quotas. A site that frees its share between two
  retries may start later than it could.
- A client that waits more than 60 s between retries, or whose entry was evicted, starts again from `contended`.

## Votes that outlived their cause

Tests after a cancellation or a raised quota found three faults in the first version.

| Fault | Correction |
| --- | --- |
| For 60 s, `quota` although a second route had become free: only the first choice was asked again | `quota` forgets the request's votes |
| `quota` although the vote itself showed a free start, since its range lay within the remembered one | Only an equal range counts as known. Another one replaces it |
| Endless `contended` where two lines exclude alternate starts, since 20 ranges evicted each other from a bucket of 8 | A vote that would evict one of its own request extends the last range instead |

With these, random bookings, cancellations and quotas without hints still gave `quota` to 7 of 1,045 requests that fitted, from the votes of earlier requests.
So an acceptance forgets them too, which left 0 of 1,050. The cost is one more `contended` for each request whose exclusion the hints omit.

That still missed an allowance that grew between two retries, or within 60 s of abandoned ones. The last section has the correction.

## One choice excluded and another full

A `capacity` vote was not remembered, so a request got `contended` for ever if a remote line was full and the request had any other choice. So did one whose
shortest route was full on its first line while a hint excluded the other route, which the fallback search never tried. 28 of 40 enumerated layouts failed.

Now `capacity` votes are remembered like `quota` votes, and the fallback tries every reachable route. Once votes exclude every choice, the source asks again for one
that only a quota excluded, so `capacity` still means that every choice is full. The cost is a prepare on a longer route for a request that the source used to refuse by itself.

Only considered: refusing on hints (a source subtracts its own holds from them, so they show full lines that are not), and ignoring `capacity` votes while a hint
shows room (retries would not end while hints are missing).

## Abandoned retries

A site got `contended` for one route and gave up. That route became free and the other full, and for 60 s its next request got `capacity`. The source cannot tell a
new request from a slow retry, so forgetting votes at the end of the retries was the wrong remedy: the cause is a final answer that relies on old evidence.

| Option | Result |
| --- | --- |
| A short lifetime for every vote | Only considered. Slow retries would repeat their first choice for ever |
| Each hint deletes its line's votes | Only considered. The same, with a hint every 100 ms |
| Never answer `capacity` or `quota` from remembered votes | Only considered. That is the endless `contended` above |
| **Before a final answer, forget each vote over 250 ms old that the line's hint contradicts** | Built. Old votes still steer the choice |

A hint's free capacity is exact, so retries of any speed end on full lines. The cost: if two of a request's choices are excluded by shares that the hints omit,
and its retries are over 250 ms apart, it keeps getting `contended`. That answer promises nothing false. A line freed in the last 250 ms can still be missed.
