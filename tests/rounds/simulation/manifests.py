"""Revisions of the manifest for running simulated nodes."""

from msgspec.structs import replace

from tests.rounds.simulation import nodes


class ManifestUpdates:
    """Create it before the simulation's first event."""

    def __init__(self, monkeypatch):
        self._context_by_name = {}
        create_context = nodes.create_context

        def record_context(alliance, name):
            context = self._context_by_name[name] = create_context(alliance, name)
            context.callbacks = []
            context.on_alliance_change = context.callbacks.append
            return context

        monkeypatch.setattr(nodes, "create_context", record_context)

    def apply_changes(self, alliance, **changes):
        alliance.manifest = replace(alliance.manifest, **changes)
        for context in self._context_by_name.values():
            context.alliance = alliance.manifest
            for callback in context.callbacks:
                callback(alliance.manifest)
