"""What the clients of all interfaces have in common."""

import abc
import time
from random import Random
from typing import Any

from interfaces.observations import Answer, Message, Query, Reading, Submission
from interfaces.recording.cluster import Cluster
from interfaces.recording.workload import Workload
from interfaces.settings import REQUEST_TYPES, can_use_account
from request_fields import Fields, format_fields

# Far above the request timeout, after which a gateway must answer `unknown`.
RESPONSE_TIMEOUT_SECONDS = 30
NO_ANSWER = Answer("unknown", "no_answer")


def format_message(message: Message) -> Fields:
    return format_fields(message.request._replace(client=""))


def replace_fields(message: Message, **fields: Any) -> Message:
    return message._replace(request=message.request._replace(**fields))


class Client(abc.ABC):
    """Used by one thread. Commands have no `name` and no `password`."""

    interface: str
    request_types: tuple[str, ...] = REQUEST_TYPES
    query_subjects: tuple[str, ...] = ("account",)
    max_batch_size = 1

    def __init__(self, cluster: Cluster, gateway: int, name: str = "", password: str = "") -> None:
        self.cluster = cluster
        self.gateway = gateway
        self.name = name
        self.password = password
        self._undecided_messages: list[Message] = []

    @abc.abstractmethod
    def send_messages(self, messages: list[Message]) -> list[Answer]:
        """Sends `messages` in their order, and returns an answer for each."""

    @abc.abstractmethod
    def send_query(self, query: Query) -> None:
        """Records a reading if `query` gets an answer."""

    def adapt_messages(self, messages: list[Message]) -> list[Message]:
        """Removes what the interface cannot express."""
        return [
            replace_fields(message, order_day=0) if message.request.type == "cancel" else message
            for message in messages
        ]

    def run_step(self, workload: Workload, random: Random) -> None:
        """Sends a batch and a query. Half of the batches resend messages without a decision."""
        batch_size = random.randint(1, self.max_batch_size)
        if self._undecided_messages and random.random() < 0.5:
            messages = self._undecided_messages[:batch_size]
            del self._undecided_messages[:batch_size]
        else:
            messages = [
                workload.draw_message(random, self.name, self.request_types)
                for _ in range(batch_size)
            ]
        self.submit_messages(self.adapt_messages(messages))
        self.send_query(workload.draw_query(random, random.choice(self.query_subjects)))

    def submit_messages(self, messages: list[Message]) -> list[Answer]:
        start_time = time.time()
        answers = self.send_messages(messages)
        end_time = time.time()
        for message, answer in zip(messages, answers, strict=True):
            self.cluster.record.submissions.append(
                Submission(self.interface, self.gateway, start_time, end_time, message, answer)
            )
            if answer.outcome in ("refused", "unknown") and not message.is_resend:
                self._undecided_messages.append(message._replace(is_resend=True))
        return answers

    def record_reading(
        self, start_time: float, query: Query, fields: Fields, sequence: int | None = None
    ) -> None:
        if not can_use_account(self.name, query.account):
            self.cluster.record.incidents.append(f"permissions: {self.name} read {query}")
        self.cluster.record.readings.append(
            Reading(self.interface, start_time, time.time(), query, fields, sequence)
        )
