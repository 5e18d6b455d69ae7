"""A client of the HTTP API of docs/integrating/gateway.md."""

import base64
import contextlib
import json
import time
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException
from urllib.parse import quote

from interfaces.observations import Answer, Message, Query, parse_answer
from interfaces.recording.client import (
    NO_ANSWER,
    RESPONSE_TIMEOUT_SECONDS,
    Client,
    format_message,
    replace_fields,
)
from interfaces.recording.cluster import GATEWAY_HOST
from interfaces.settings import can_use_account
from request_fields import Fields

QUERY_PATHS = {"order": "orders", "decision": "requests"}


class HttpClient(Client):
    interface = "http"
    query_subjects = ("account", *QUERY_PATHS)

    def adapt_messages(self, messages: list[Message]) -> list[Message]:
        (message,) = messages
        if message.request.type != "cancel":
            return messages
        return [replace_fields(message, symbol="", side="", order_day=0)]

    def send_messages(self, messages: list[Message]) -> list[Answer]:
        body = format_message(*messages)
        status, fields = self._send_request(f"{body.pop('type').replace('_', '-')}s", body)
        if status is None:
            return [NO_ANSWER]
        if status == HTTPStatus.FORBIDDEN:
            return [Answer("forbidden", fields["error"])]
        if status == HTTPStatus.BAD_REQUEST:
            return [Answer("rejected", "malformed")]
        return [parse_answer(fields)]

    def send_query(self, query: Query) -> None:
        path = f"accounts/{query.account}"
        if query.subject in QUERY_PATHS:
            path += f"/{QUERY_PATHS[query.subject]}/{quote(query.id, safe='')}"
            path += f"?trading_day={query.day}" if query.day else ""
        start_time = time.time()
        status, fields = self._send_request(path, None)
        if status in (None, HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.GATEWAY_TIMEOUT):
            return
        if status == HTTPStatus.FORBIDDEN and not can_use_account(self.name, query.account):
            return
        if status == HTTPStatus.NOT_FOUND:
            self.record_reading(start_time, query, {"reason": "not_found"})
        elif status == HTTPStatus.GONE:
            self.record_reading(start_time, query, {"reason": fields["reason"]})
        else:
            if query.subject == "account":
                del fields["trading_day"]  # It is the gateway's, and not part of the state.
            if "status" in fields:
                fields["has_quantities"] = "filled_quantity" in fields
            self.record_reading(start_time, query, fields)

    def _send_request(self, path: str, body: Fields | None) -> tuple[int | None, Fields]:
        """The status is None if the connection failed."""
        credentials = base64.b64encode(f"{self.name}:{self.password}".encode()).decode()
        headers = {"Authorization": f"Basic {credentials}", "Content-Type": "application/json"}
        port = self.cluster.get_http_port(self.gateway)
        connection = HTTPConnection(GATEWAY_HOST, port, timeout=RESPONSE_TIMEOUT_SECONDS)
        method, content = ("POST", json.dumps(body)) if body else ("GET", None)
        with contextlib.closing(connection):
            try:
                connection.request(method, f"/v1/{path}", content, headers)
                response = connection.getresponse()
                return response.status, json.load(response)
            except (ConnectionError, HTTPException):
                return None, {}
