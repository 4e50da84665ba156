# Actions were missing, wrong or could not be pasted

Found by an independent tester (a model), without a case script. The dashboard omitted the `action` of a promoted standby and of the aggregators, and suggested a recovery when only gateways were down.
Commands lacked `--cluster` or the node's directory. After a power loss, the standby advised a recovery where `node resume` was enough, and nobody named the absent member.

- **Cause.** A replica computed one action for `/status`, and a smaller one for gateways. The page showed it only in an outage, and took an unknown majority for a missing one.
- **Fix.** Gateways get the action of `/status`, from aggregators too. One function fills in the node's directory and `--cluster`. A node that is not beside the authority's key says `--cluster .` in the authority's directory.
  `TIME` stays a placeholder, since it must come from an independent source. Without gateways, the page judges the majority by its probes.
- **Cost.** Every token that may read health sees a node's directory while that has an action.
- **Tests.** `tests/dashboard/test_actions.py` pastes the banner's commands. `test_prepared_states.py`, and `tests/cluster/test_messages.py`
