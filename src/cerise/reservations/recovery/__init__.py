"""Rebuilds a region's shifts from its peers after its log has lost committed entries.

`phases.py` is the state machine, and describes it. `markers.py` ends each stream's resend,
`rebuilding.py` sends and merges the records, and `decisions.py` decides the shifts that remain.
`leases.py` keeps the answers that no peer stores from being contradicted.
"""
