# The price that a buyer has read

## The problem

A site reads a sink's offer, plans, and then requests. Only booked intervals had a fixed price, so the owner could raise the price in between, and the
site was billed the higher one. A scripted test showed it: listed at 50, settled at 90.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| A maximum price in the request | The request's 64 bytes are full, and so is the prepare that takes it to the destination. It would also be safe only if every caller set it, or if each request first read the offer, which is a further round trip |
| A version of the offer in the 15 check bits of the sink's name | It weakens the check of misspelled names, and any change would refuse requests for other intervals too |
| A raise takes effect after some minutes | Safe for a daemon, but not for a person who lists in the morning and books at noon |
| No price rises while the interval is on offer | The owner withdraws and offers again |
| No price ever rises | An offer without an end would fix the price for ever, and a sink cannot be deleted |
| **No price rises within 64 hours, and buyers list only the next 48** | Chosen. It changes no format, and no client has to do anything. 64 hours is the ledger's ring, which the check of booked intervals already read |

Two details follow. An offer of 0 kW sets no prices, or ending an offer would bound the prices of all later ones. And buyers list a price only once other regions
store it, because a recovery could otherwise bring back the higher one. A booking itself needs no such rule: the offer precedes the vote in the destination's stream.

## Costs and limits

- An owner who offers too cheaply can only withdraw, and offer those hours under another name.
- A request for an interval that was not listed has no agreed price, and pays whatever is offered by then.
- If several regions lose their disks together, they can forget an offer but keep its shifts. These then get the price of the owner's next offer.
