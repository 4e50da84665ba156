# Operators that do not train

## Problem
A line's owner had to be an operator, and with training every operator held a key share. So a competitor owned each line, read every shift on it and set its rivals' quotas.

## Decision
`trains = false` keeps an operator's index and signing key, which tokens and owners need, and takes it out of the roster. A separate table of owners was only considered:
tokens, quotas and audit trails would all have needed a second kind of index.

Old clients ignore the field, and count any operator's key toward a model's certificate. Ten line owners could then have certified a model for a site of 0.4.0. The manifest therefore
lists them as having departed in round -1, which that release already honours. `test_line_owners_cannot_certify_a_model_for_any_release` runs its verifier. Nodes of 0.4.0 would
still expect them in rounds, so the field needs cluster version 6.

A later change to `false` is a departure, and one to `true` an addition, so the rules for keys and privacy budgets apply unchanged. The node exits when it stops training.
Switching in place was only considered: the key share and the trainer's callbacks would have stayed in the process.

## Limits
Line owners count toward the 32 operators. Their operator tokens can read published models through a gateway, like any member's. A site reads at its start whether its operator trains.
