"""The HTTPS API (docs/http-api.md). It shares the dispatcher and the authorization rules."""
