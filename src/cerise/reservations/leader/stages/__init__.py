"""The leader's kernels: a request passes through admission, proposal and delivery.

They import no Python class of the replica, so an edit of one recompiles none of them.
"""
