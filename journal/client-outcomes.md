# What a client may report

**Problem.** A request can be in the log although its sender saw no answer. If a later attempt is
then rejected and the library reports that, the site believes that nothing is booked while a line
holds its power.

**Rule.** The gateway and the client each remember whether an earlier copy may exist. From then on a
rejection ends the retries only if every copy must get it too: a malformed field, or `not_found` for
a lookup. The first draft of this rule accepted every `invalid`. That is wrong for a window beyond
the horizon, because time moves it inside, and a delayed copy is then accepted. The case was found
by reasoning and has a test at both layers.

**Revocations.** Acknowledging frees capacity, so the client does it only after the site's callback
has returned. A batch can still be waiting for other answers when one of its shifts is revoked and
acknowledged. Returning `accepted` for it afterwards would start a load that has no capacity, so the
batch returns the revocation instead. Delaying the callback until the batch returns was considered,
and would hold a curtailment behind an unrelated outage.

**Replacements.** The old shift's revocation can arrive before the replacement's answer. Passing it to the
callback would stop a load that is only changing, and acknowledging it would free capacity that the site still
uses. So it is withheld while the call is open. After `accepted` the client acknowledges in the background;
after anything else the callback gets it. A further replacement waits for that acknowledgement, since the region
would refuse it. `replaced_not_accepted` first counted as a defect that time can remove, and a fault run showed a
client repeating it for 60 s: only an ended shift gets that answer, so it is final.

**Cancelling without a source.** The first version sent the cancellation to every region. Running
the manual's examples showed five `cancelled` events for one shift, from the tombstones in the other
regions. The client now looks the shift up first, and cancels everywhere only if nobody has it.

**A gateway without a leader.** The first version stayed with any gateway that answered, including
one cut off from its replicas, which also delivers no revocations. The client now leaves after
`no_leader`, at most every 2 s, and such a gateway does not return pings.

**HTTP.** `unknown` is 202 and not 504. `curl --retry` and most HTTP libraries repeat a 5xx by
themselves, which books twice when the gateway chose the ID. Cancellation was `DELETE` until
Schemathesis objected that the shift could still be read. It was right, so it is now a POST. Its
other checks found nothing in about 4,300 cases for each of the four roles. The check that every
schema-valid request succeeds is off, because a schema cannot say that a window is in the future.
Having a gateway fetch other regions' lines was considered and dropped: it would spend handshakes on
the loop that serves shifts.

**HTTP retries.** The 202 did not help a client whose connection broke: four repetitions of a body
without `id` booked four times. `id` is now required, as the initial plan says. Matching requests by their
fields (considered) merges two real shifts of one size. An `Idempotency-Key` header (considered) must
be required too, and has no timestamp to bound its storage. Serving the old behaviour under `/v1`
beside a `/v2` would have kept the bug, so the paths stay and only `info.version` rose.

A retry with an `id` was not safe either. The default `start` and relative ones followed the gateway's
clock, so a retry in the next interval got 409, whose advice includes a new ID. They now follow the
ID's timestamp. The cost: an ID from the previous interval with the default `start` gets 400 for a
past window, which books nothing. A review found the same conflict in `cerise shift request --id`,
which now follows the same rule.

**Windows.** Rounding the start down and keeping the duration would leave the end of a load from
14:02 to 14:17 unreserved. Absolute windows are therefore widened. Relative times are aligned first,
so that `+10m` for `15m` is always three intervals.

## An `unknown` that its replacement overtakes
The client returned it as `revoked`, without power, route or times, because the replacement's acceptance does not name them. Copying
the request's values was considered, but those of a flexible request are not its grant. It now stays `unknown`, which a lookup
resolves, unless the pushed revocation has arrived with all fields.

## A replacement of an unrecorded shift
If one copy of such a request is uncertain, it stays `unknown` until its ID expires after 60 s. That is the true state: a delayed copy of
the old shift may still be accepted, and then a delayed copy of the replacement. Cancelling the replacement ends it at once. Storing the
rejection was considered. It would make `rejected` final for that ID, and give invalid requests a row each.

## Details for maintainers

**Subscriptions and acknowledgements among forked processes.** Subscriptions carry over to the next event loop, a booking after `AsyncClient.close()` and a forked process.
Once a region's last subscriber among forked processes has ended or closed, an open one with the fewest forks from the creator subscribes within a second.
`subscribe` fetches the manifest before it refuses a name. In `AsyncClient`, that blocks the event loop for at most 5 s or `timeout_seconds`, whichever is less.

A forked process connects at its first call. Until then it receives no revocation, so a program that daemonizes must make a call afterwards, such as
`subscribe([])`. The callback runs in every connected process, but only the process that requested a shift acknowledges it. If that process has ended or called `close()`, or none requested the shift, this passes to the region's subscribers that are the fewest
forks away from the client's creator. Another process that replaces the shift waits for the responsible one's callback.
That callback must also stop any load that was handed to another process. A process that has closed its
inherited file descriptors acknowledges any shift, like another client of the site. A process remembers about its last 200,000 requests.
Once it has made more, a process that did not request a shift also waits for that process's callback before it acknowledges.
