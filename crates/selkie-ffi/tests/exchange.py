"""Two members exchange messages on a live network. Arguments: a network file and a scratch directory."""

import asyncio
import sys
from collections.abc import Callable

from selkie import Client, Membership, SelkieError, SendState


def expect_invalid(call: Callable[[], object], expected_text: str) -> None:
    """Check that call raises SelkieError.Invalid with expected_text in its message."""
    try:
        call()
    except SelkieError.Invalid as error:  # type: ignore[attr-defined]  # uniffi assigns the variants at run time
        assert expected_text in str(error), error
    else:
        raise AssertionError(f"expected an error that contains {expected_text!r}")


async def exchange_messages(network_file: str, directory: str) -> None:
    """Deliver one message live and one to a phone that was offline."""
    sender = await Client.create(f"{directory}/sender", network_file)
    receiver = await Client.create(f"{directory}/receiver", network_file)
    await asyncio.gather(sender.register(None), receiver.register(None))
    assert isinstance(sender.get_status().membership, Membership.ACTIVE)
    receiver.join_channel("friends", f" {sender.create_channel('friends')}\n")

    sender.prepare()
    message_id = sender.send("friends", "grüß dich\0".encode())
    assert isinstance(await sender.wait_until_settled(message_id), SendState.ACCEPTED)
    message = await receiver.receive(None)
    assert (message.id, message.payload.decode(), message.is_own) == (message_id, "grüß dich\0", False)

    receiver.go_offline()
    await sender.wait_until_settled(sender.send("friends", bytes(65536)))
    receiver.go_online()
    assert (await receiver.receive("friends")).payload == bytes(65536)
    assert len(receiver.list_history("friends", 10)) == 2

    expect_invalid(lambda: sender.send("friends", bytes(65537)), "payload_too_large")
    expect_invalid(lambda: sender.join_channel("other", "selkie-invite1-abc"), "checksum")


if __name__ == "__main__":
    asyncio.run(exchange_messages(sys.argv[1], sys.argv[2]))
