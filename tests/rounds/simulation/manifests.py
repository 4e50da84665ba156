"""Revisions of the manifest for running simulated nodes."""

import asyncio
import contextlib

from msgspec.structs import replace

from tests.rounds.simulation import nodes


def revise_members(manifest, indexes):
    """Return `manifest` with `indexes` as its active operators."""
    operators = tuple(
        replace(manifest.topology.operators[0], name=f"op{index}", active=index in indexes)
        for index in range(len(manifest.operator_public_keys))
    )
    return replace(manifest, topology=replace(manifest.topology, operators=operators))


class ManifestUpdates:
    """Create it before the simulation's first event."""

    def __init__(self, monkeypatch):
        self._context_by_name = {}
        create_context = nodes.create_context

        def record_context(alliance, name):
            context = self._context_by_name[name] = create_context(alliance, name)
            # An operator's callback reads the clock of its loop's machine.
            context.callbacks, context.loop = [], asyncio._get_running_loop()
            context.on_alliance_change = context.callbacks.append
            return context

        monkeypatch.setattr(nodes, "create_context", record_context)

    def apply_changes(self, alliance, **changes):
        alliance.manifest = replace(alliance.manifest, **changes)
        for context in self._context_by_name.values():
            context.alliance = alliance.manifest
            with context.loop.enter_loop() if context.loop else contextlib.nullcontext():
                for callback in context.callbacks:
                    callback(alliance.manifest)
