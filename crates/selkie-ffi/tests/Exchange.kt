import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.isActive
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeoutOrNull
import kotlinx.coroutines.yield
import selkie.Client
import selkie.Membership
import selkie.Message
import selkie.SelkieException
import selkie.SendState

/** Two members exchange a message on a live network. Arguments: a network file and a scratch directory. */
fun main(arguments: Array<String>) =
    runBlocking {
        val (networkFile, directory) = arguments
        val sender = Client.create("$directory/sender", networkFile)
        val receiver = Client.create("$directory/receiver", networkFile)
        sender.register(null)
        receiver.register(null)
        check(sender.getStatus().membership == Membership.Active)
        receiver.joinChannel("friends", sender.createChannel("friends"))

        sender.prepare()
        val id = sender.send("friends", "grüß dich".encodeToByteArray())
        check(sender.waitUntilSettled(id) is SendState.Accepted)
        check(receiver.peek("friends").id.contentEquals(id))

        // The timeout expires after `receive` has returned, so `withTimeoutOrNull` drops the result.
        check(withTimeoutOrNull(500) { receiver.receive("friends").also { while (isActive) Thread.sleep(1) } } == null)
        check(receiver.getStatus().unreadCount == 1uL) { "the timeout has lost a message" }

        // The call is cancelled after the library has taken the message, and before its coroutine can resume.
        var earlyMessage: Message? = null
        val job = launch { earlyMessage = receiver.receive("friends") }
        yield()
        while (receiver.getStatus().unreadCount > 0u) Thread.sleep(1)
        job.cancelAndJoin()
        val message = earlyMessage ?: receiver.receive("friends")
        check(message.id.contentEquals(id) && message.payload.decodeToString() == "grüß dich")

        // A message that the block has handled before its next call stays read.
        sender.send("friends", ByteArray(1))
        receiver.peek("friends")
        var handledCount = 0uL
        withTimeoutOrNull(500) {
            repeat(2) {
                receiver.receive("friends")
                handledCount++
                while (isActive) Thread.sleep(1)
            }
        }
        check(handledCount + receiver.getStatus().unreadCount == 1uL) { "the timeout has repeated a message" }

        val error = runCatching { sender.send("unknown", ByteArray(0)) }.exceptionOrNull()
        check(error is SelkieException.Invalid) { "expected SelkieException.Invalid, got $error" }
    }
