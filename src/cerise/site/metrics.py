"""The site daemon's Prometheus metrics. They hold no reading, job or setpoint."""

from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from cerise.identity.tokens import DEFAULT_LIFETIME_SECONDS
from cerise.site.controller import Site
from cerise.site.token_renewer import TokenRenewer


def collect_token_metrics(renewer: TokenRenewer) -> Iterator[Metric]:
    terms = renewer.principal.renewal
    yield GaugeMetricFamily(
        "cerise_site_token_expiry_timestamp_seconds",
        "Unix time at which the site's token expires.",
        renewer.principal.expiry_seconds,
    )
    yield GaugeMetricFamily(
        "cerise_site_token_lifetime_seconds",
        "The lifetime of each successor, or the default for a token without a secret.",
        terms.lifetime_seconds if terms else DEFAULT_LIFETIME_SECONDS,
    )
    renewals = CounterMetricFamily(
        "cerise_site_token_renewals", "Attempts to renew the token.", labels=["result"]
    )
    renewals.add_metric(["renewed"], renewer.renewal_count)
    renewals.add_metric(["failed"], renewer.failure_count)
    yield renewals


def collect_site_metrics(site: Site) -> Iterator[Metric]:
    """Omit the gateway and model metrics of a site that needs no gateway or has no training."""
    yield GaugeMetricFamily(
        "cerise_site_equipment_failing",
        "Whether the last run of apply_command failed.",
        site.is_equipment_failing,
    )
    if site.needs_gateway:
        yield GaugeMetricFamily(
            "cerise_site_gateway_connected",
            "Whether a gateway of the home region accepts the token and has a leader.",
            site.is_gateway_connected,
        )
    if site.follower.has_model_source():
        selection = site.follower.guard.select_model()
        yield GaugeMetricFamily(
            "cerise_site_model_usable",
            "Whether the site has a confirmed model that is at most 3 rounds old.",
            selection.model is not None,
        )
        if (version := site.follower.guard.highest_version) is not None:
            yield GaugeMetricFamily(
                "cerise_site_model_age_rounds",
                "The current round minus that of the site's latest model.",
                selection.current_round - version,
            )
