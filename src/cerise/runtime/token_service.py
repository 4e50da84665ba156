"""The operator node's HTTPS server, and its route that renews the tokens of sites."""

import asyncio
import contextlib
import time
from collections.abc import Sequence

import msgspec
from prometheus_client import Counter

from cerise.concurrency import run_until_first
from cerise.errors import AuthorizationError, StorageError
from cerise.identity import renewal
from cerise.identity.inventory import record_tokens
from cerise.identity.tokens import Principal, TokenRole, TokenVerifier
from cerise.runtime.context import NodeContext
from cerise.transport.http.messages import Request, Response, Route
from cerise.transport.http.server import HttpApplication
from cerise.transport.tls_server import TlsServer

# The renewals of this period share one transaction of the inventory.
_BATCH_SECONDS = 0.25
_request_decoder = msgspec.json.Decoder(renewal.RenewalRequest)


class TokenService:
    """Serves `route`. `run` records the renewals, and no response waits for that."""

    def __init__(self, context: NodeContext, verifier: TokenVerifier) -> None:
        self._context = context
        self._verifier = verifier
        self._signing_key = context.load_signing_key()
        self._unrecorded: dict[str, Principal] = {}
        self._has_unrecorded = asyncio.Event()
        self._renewal_counter = Counter(
            "cerise_token_renewals",
            "Requests to renew a site token.",
            ["result"],
            registry=context.registry,
        )
        # The body holds the token, because an expired one would not pass as a bearer token.
        self.route: Route[Principal] = Route(
            "POST",
            renewal.RENEWAL_PATH,
            self._handle_renewal,
            renewal.MAX_RENEWAL_BYTES,
            is_public=True,
            accepts_query=False,
        )

    async def run(self) -> None:
        """Write the renewed tokens to the inventory until cancelled."""
        while await self._has_unrecorded.wait():
            self._has_unrecorded.clear()
            batch, self._unrecorded = self._unrecorded, {}
            try:
                await asyncio.to_thread(record_tokens, self._context.directory.path, batch.values())
            except StorageError as error:
                self._context.logger.error("renewals_not_recorded", reason=str(error))
                self._unrecorded = batch | self._unrecorded
            await asyncio.sleep(_BATCH_SECONDS)

    def close(self) -> None:
        """Unregister the metric, so that the process can create another service."""
        self._context.registry.unregister(self._renewal_counter)

    def _handle_renewal(self, request: Request[Principal]) -> Response:
        body = request.parse_body(_request_decoder)
        try:
            token, principal = renewal.renew_token(
                self._verifier, self._signing_key, self._context.node.index, body
            )
        except AuthorizationError:
            self._renewal_counter.labels("refused").inc()
            raise
        self._renewal_counter.labels("renewed").inc()
        self._unrecorded[principal.token_id] = principal
        self._has_unrecorded.set()
        content = msgspec.json.encode(renewal.RenewalResponse(token))
        return Response(content, headers=(("cache-control", "no-store"),))


def _get_time(_request: Request[Principal]) -> Response:
    content = msgspec.json.encode(renewal.TimeResponse(int(1000 * time.time())))
    return Response(content, headers=(("cache-control", "no-store"),))


async def serve_sites(context: NodeContext, routes: Sequence[Route[Principal]] = ()) -> None:
    """Run the operator's HTTPS server, with token renewal and `routes`, until cancelled."""
    verifier = TokenVerifier(context.alliance)
    context.on_token_change(verifier.update_alliance)

    def authenticate_token(token: bytes) -> Principal:
        principal = verifier.verify(token.decode("latin-1"))
        if principal.role is TokenRole.SITE and principal.operator_index != context.node.index:
            raise AuthorizationError(
                f"this server serves the sites of operator {context.node.index}, not those of "
                f"operator {principal.operator_index}"
            )
        return principal

    service = TokenService(context, verifier)
    time_route = Route("GET", renewal.TIME_PATH, _get_time, is_public=True, accepts_query=False)
    application = HttpApplication([service.route, time_route, *routes], authenticate_token)
    server = TlsServer(
        context.listen_host,
        context.node.http_port,
        context.tls.public_server,
        application.create_connection,
    )
    with contextlib.closing(server), contextlib.closing(service):
        await service.run()


async def run_token_issuer(context: NodeContext) -> None:
    """Run the node of an operator that does not train, until `context.stop_event` is set."""

    async def wait_for_stop() -> None:
        context.set_readiness(lambda: True)
        await context.stop_event.wait()

    # Tasks start in order, so the server listens before the node is ready.
    await run_until_first(serve_sites(context), wait_for_stop())
