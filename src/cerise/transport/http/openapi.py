"""Endpoint descriptions, and the OpenAPI document that is generated from their types."""

import inspect
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any, Generic

import msgspec

from cerise.transport.http.messages import (
    EVENT_STREAM_CONTENT_TYPE,
    PROBLEM_CONTENT_TYPE,
    PendingResponse,
    PrincipalT,
    Problem,
    Request,
    Response,
    Route,
    StreamingResponse,
)

BINARY_CONTENT_TYPE = "application/octet-stream"
_COMMON_ERROR_STATUSES = (400, 401, 403, 404, 413, 431, 503)


@dataclass(frozen=True)
class Endpoint(Generic[PrincipalT]):
    """A route with its types. The docstring of `handle` describes it."""

    method: str
    path: str
    handle: Callable[[Request[PrincipalT]], Response | PendingResponse | None]
    # `bytes` stands for a file, and StreamingResponse for server-sent events.
    response_type: Any
    body_type: Any = None
    query_type: type[msgspec.Struct] | None = None
    max_body_bytes: int = 0
    path_types: Mapping[str, Any] = field(default_factory=dict)
    extra_statuses: tuple[int, ...] = ()
    is_concurrent: bool = False


def create_routes(
    endpoints: Sequence[Endpoint[PrincipalT]], info: Mapping[str, str]
) -> list[Route[PrincipalT]]:
    """Return the routes of `endpoints`, and /openapi.json, which needs no token."""
    description = Response(msgspec.json.encode(_create_document(endpoints, info)))
    return [
        *(
            Route(
                each.method,
                each.path,
                each.handle,
                each.max_body_bytes,
                accepts_query=bool(each.query_type),
                is_concurrent=each.is_concurrent,
            )
            for each in endpoints
        ),
        Route("GET", "/openapi.json", lambda _request: description, is_public=True),
    ]


def _create_document(endpoints: Sequence[Endpoint[Any]], info: Mapping[str, str]) -> dict[str, Any]:
    schemas: dict[str, Any] = {}

    def get_schema(annotation: Any) -> dict[str, Any]:
        (schema,), components = msgspec.json.schema_components(
            [annotation], ref_template="#/components/schemas/{name}"
        )
        schemas.update(components)
        return schema

    paths: dict[str, dict[str, Any]] = {}
    for endpoint in endpoints:
        operation = _describe_operation(endpoint, get_schema)
        paths.setdefault(endpoint.path, {})[endpoint.method.lower()] = operation
    return {
        "openapi": "3.1.0",
        "info": info,
        "paths": paths,
        "security": [{"token": []}],
        "components": {
            "schemas": schemas,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_operation(
    endpoint: Endpoint[Any], get_schema: Callable[[Any], dict[str, Any]]
) -> dict[str, Any]:
    parameters = [
        {
            "name": name,
            "in": "path",
            "required": True,
            "schema": get_schema(endpoint.path_types.get(name, str)),
        }
        for name in re.findall(r"{(\w+)}", endpoint.path)
    ]
    for query_field in msgspec.structs.fields(endpoint.query_type) if endpoint.query_type else ():
        schema = get_schema(query_field.type)
        # A query string expresses None by omission.
        schema = schema.get("anyOf", [schema])[0]
        parameters.append({"name": query_field.name, "in": "query", "schema": schema})
    result: dict[str, Any] = {BINARY_CONTENT_TYPE: {}}
    if endpoint.response_type is StreamingResponse:
        result = {EVENT_STREAM_CONTENT_TYPE: {}}
    elif endpoint.response_type is not bytes:
        result = {"application/json": {"schema": get_schema(endpoint.response_type)}}
    problem = {PROBLEM_CONTENT_TYPE: {"schema": get_schema(Problem)}}
    summary, _, description = (inspect.getdoc(endpoint.handle) or "").partition("\n\n")
    operation: dict[str, Any] = {
        "operationId": endpoint.handle.__name__,
        "summary": summary,
        "description": description,
        "parameters": parameters,
        "responses": {
            str(status): {
                "description": HTTPStatus(status).phrase,
                "content": result if status < 300 else problem,
            }
            for status in sorted({200, *_COMMON_ERROR_STATUSES, *endpoint.extra_statuses})
        },
    }
    if endpoint.body_type is not None:
        content = {"application/json": {"schema": get_schema(endpoint.body_type)}}
        operation["requestBody"] = {"required": True, "content": content}
    return operation
