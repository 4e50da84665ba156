"""Creates the Raft driver of a replica or an aggregator from its node configuration."""

from cerise.config.alliance import Alliance, Node, Role
from cerise.config.recovery_command import format_recovery_command
from cerise.identity.tls import PeerIdentity, get_node_identity
from cerise.raft.core.timing import WIDE_AREA_OPTIONS, RaftOptions
from cerise.raft.driver.administrator_calls import describe_member, serve_administrator_calls
from cerise.raft.driver.driver import RaftDriver, RaftPeer, initialize_storage
from cerise.raft.driver.metrics import RaftCollector
from cerise.runtime.context import NodeContext
from cerise.transport import Router
from cerise.transport.engine.metrics import EngineCollector


def create_driver(
    context: NodeContext,
    router: Router,
    destination_count: int = 0,
) -> RaftDriver:
    """Load this node's log and register Raft's frame handlers on its listener's `router`."""
    settings = context.alliance.topology.raft
    region_index = context.node.region_index
    if context.node.role is Role.AGGREGATOR:
        nodes = context.alliance.list_nodes(Role.AGGREGATOR)
        options = WIDE_AREA_OPTIONS
    else:
        growth = context.alliance.find_growth(region_index)
        nodes = context.alliance.list_nodes(Role.REPLICA, region_index)
        nodes = nodes[: growth.old_replica_count] if growth else nodes
        options = RaftOptions(
            # A frame has a parity block, and on average most of another block is unused.
            entry_padding_bytes=6 << 10,
            heartbeat_seconds=settings.heartbeat_ms / 1000,
            election_timeout_seconds=settings.election_timeout_ms / 1000,
        )
    nodes.sort(key=lambda node: node.index)
    name_by_slot: dict[int, str] = {}
    identities: set[PeerIdentity] = set()

    def create_peer(node: Node) -> RaftPeer:
        name_by_slot[node.index] = node.name
        return RaftPeer(*context.get_address(node), get_node_identity(context.alliance, node))

    if context.is_new_group:
        initialize_storage(context.directory.raft_directory)
        context.clear_new_group()
    driver = RaftDriver(
        path=context.directory.raft_directory,
        slot=context.node.index,
        peers=list(map(create_peer, nodes)),
        get_tls_context=lambda: context.tls.peer_client,
        router=router,
        options=options,
        get_name=name_by_slot.__getitem__,
        has_free_disk=lambda: context.has_free_disk,
        destination_count=destination_count,
    )

    def update_peers(alliance: Alliance) -> None:
        members, learners = nodes, []
        if context.node.role is Role.REPLICA:
            members = alliance.list_nodes(Role.REPLICA, region_index, includes_standby=True)
            learners = alliance.list_learners(region_index)
            driver.member.set_target_member_count(len(alliance.list_voters(region_index)))
        identities.update(get_node_identity(alliance, node) for node in members)
        peers = {node.index: create_peer(node) for node in (*members, *learners)}
        retired_slots = [x.index for x in members if alliance.is_retired(x.name)]
        driver.member.set_retired_slots(retired_slots)
        # A retired replica keeps its incarnation, for its successor or its reinstatement.
        driver.update_peers(
            context.node.index, {} if context.node.index in retired_slots else peers
        )

    def get_raft_status() -> dict[str, object]:
        if context.node.role is Role.AGGREGATOR:
            status = describe_member(driver.member, nodes=nodes)
        else:
            command = format_recovery_command(context.alliance, context.node.region_index)
            voters = context.alliance.list_voters(context.node.region_index)
            status = describe_member(driver.member, command, voters)
        # A duplicate is the cause of any other action, and makes `cerise node resume` unsafe.
        return {**status, "action": driver.duplicate_detector.get_action() or status["action"]}

    update_peers(context.alliance)
    context.on_alliance_change(update_peers)
    context.registry.register(RaftCollector(driver.raft_loop))
    context.registry.register(EngineCollector(driver.engine))
    context.set_raft_status(get_raft_status)
    serve_administrator_calls(router, driver.member, identities)
    return driver
