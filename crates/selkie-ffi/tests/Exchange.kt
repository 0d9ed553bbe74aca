import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.async
import kotlinx.coroutines.awaitCancellation
import kotlinx.coroutines.cancel
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeoutOrNull
import selkie.Client
import selkie.ContactState
import selkie.HomeOptions
import selkie.Membership
import selkie.Message
import selkie.OutgoingFile
import selkie.PushState
import selkie.SelkieException
import selkie.SendOptions
import selkie.SendState
import selkie.StopReason
import selkie.deriveInvite
import selkie.parseAttachment
import java.io.File
import java.time.Duration

/** Cancels `receive` in each kind of scope, before, in and after its handler, and expects every message once. */
suspend fun checkCancelledReceives(
    sender: Client,
    receiver: Client,
) = coroutineScope {
    val scopes =
        listOf<suspend (suspend () -> Unit) -> Unit>(
            { body -> withTimeoutOrNull(60_000) { body() } },
            { body -> withContext(Dispatchers.IO) { body() } },
            { body -> coroutineScope { async { body() }.await() } },
            { body -> flow { emit(body()) }.collect {} },
        )
    for (runInScope in scopes) {
        val ids = List(3) { sender.send("friends", ByteArray(1)).toList() }
        while (receiver.getStatus().unreadCount < 3u) delay(10)
        val handledIds = mutableListOf<List<Byte>>()

        // The scope drops the block's result, but the handler has finished.
        launch {
            runInScope {
                receiver.receive("friends") {
                    handledIds.add(it.id.toList())
                    cancel()
                }
            }
        }.join()
        check(receiver.getStatus().unreadCount == 2uL) { "a handled message is still unread" }

        // A concurrent call gets the next message, and the cancelled handler's message stays unread.
        val started = CompletableDeferred<Message>()
        val job =
            launch {
                runInScope {
                    receiver.receive("friends") {
                        started.complete(it)
                        awaitCancellation()
                    }
                }
            }
        started.await()
        receiver.receive(null) { handledIds.add(it.id.toList()) }
        job.cancelAndJoin()
        check(receiver.peek("friends").id.contentEquals(started.await().id))

        var delayNanoseconds = 0L
        while (receiver.getStatus().unreadCount > 0u) {
            val racingJob =
                launch(Dispatchers.Default) { runInScope { receiver.receive("friends") { handledIds.add(it.id.toList()) } } }
            delayNanoseconds += delayNanoseconds / 8 + 10_000
            val cancelTime = System.nanoTime() + delayNanoseconds
            while (System.nanoTime() < cancelTime) Thread.onSpinWait()
            racingJob.cancelAndJoin()
        }
        check(handledIds.size == 3 && handledIds.containsAll(ids)) { "a cancellation has lost or repeated a message" }
    }
}

/** Cancels `create` after increasing delays, and expects no client to remain. */
suspend fun checkCancelledCreates(
    home: String,
    networkFile: String,
) = coroutineScope {
    Client.create(home, networkFile).close()
    for (delayMicroseconds in 0..15_000 step 25) {
        val job = launch(Dispatchers.Default) { Client.create(home, networkFile).close() }
        val cancelTime = System.nanoTime() + delayMicroseconds * 1000L
        while (System.nanoTime() < cancelTime) Thread.onSpinWait()
        job.cancelAndJoin()
    }
    check(waitForRelease(home)) { "a cancelled create has left a client running" }
}

/** Returns whether no client owns [home] within 20 s. */
suspend fun waitForRelease(home: String): Boolean =
    withTimeoutOrNull(20_000) {
        do delay(200) while (ProcessBuilder("flock", "-n", "$home/owner.lock", "true").start().waitFor() != 0)
    } != null

/** Closes [client] twice while a call is waiting, and expects it to release [home]. */
suspend fun checkClose(
    client: Client,
    home: String,
) = coroutineScope {
    val wait = launch(start = CoroutineStart.UNDISPATCHED) { client.peekSilentItems("friends", 1u) }
    repeat(2) { client.close() }
    check(waitForRelease(home)) { "a waiting call keeps a closed client running" }
    wait.cancel()
}

/** Replaces a typing notice, and rotates and archives a channel. */
suspend fun checkOutbox(
    sender: Client,
    receiver: Client,
) {
    receiver.joinChannel("team", sender.createChannel("team"))
    val typing = SendOptions(lifetime = Duration.ofMinutes(2), replacementKey = "typing")
    receiver.goOffline()
    val (replacedId, id) = List(2) { receiver.sendSilent("team", byteArrayOf(it.toByte()), typing) }
    check(receiver.getStopReason(replacedId) == StopReason.REPLACED)
    check(receiver.cancelMessage(receiver.send("team", ByteArray(1))))
    receiver.goOnline()
    val items = sender.peekSilentItems("team", 9u)
    check(items.single().id.contentEquals(id))
    sender.markItemsRead(items)

    receiver.applyRotation("team", sender.rotateChannel("team"))
    receiver.archiveChannel("team")
    check(receiver.getInvite("team") == sender.getInvite("team") && receiver.listArchivedChannels() == listOf("team"))
}

/** Two members exchange a message on a live network. Arguments: a network file and a scratch directory. */
fun main(arguments: Array<String>) =
    runBlocking {
        val (networkFile, directory) = arguments
        val sender = Client.create("$directory/sender", networkFile, HomeOptions(key = ByteArray(32) { 7 }))
        val receiver = Client.create("$directory/receiver", networkFile)
        sender.register(null)
        receiver.register(null)
        check(sender.getStatus().membership == Membership.Active)
        receiver.joinChannel("friends", sender.createChannel("friends"))

        sender.prepare()
        val id = sender.send("friends", "grüß dich".encodeToByteArray())
        check(sender.waitUntilSettled(id) is SendState.Accepted)
        check(receiver.peek("friends").id.contentEquals(id))

        check(runCatching { receiver.receive("friends") { error("the handler fails") } }.isFailure)
        receiver.receive("friends") { check(it.id.contentEquals(id) && it.payload.decodeToString() == "grüß dich") }
        checkCancelledReceives(sender, receiver)
        checkOutbox(sender, receiver)
        checkCancelledCreates("$directory/cancelled", networkFile)

        receiver.acceptContact("alice", sender.inviteContact("bob"))
        sender.send("bob", "direct".encodeToByteArray())
        receiver.receive("alice") { check(it.channel == "alice" && it.payload.decodeToString() == "direct") }

        val photo = File("$directory/photo.jpg").apply { writeBytes(ByteArray(200_000) { it.toByte() }) }
        sender.sendFile("bob", OutgoingFile(photo.path, caption = "beach"))
        receiver.receive("alice") {
            val attachment = checkNotNull(parseAttachment(it.payload))
            val path = receiver.waitForDownload(receiver.startDownload(attachment, "$directory/saved"))
            check(attachment.caption == "beach" && File(path).readBytes().contentEquals(photo.readBytes()))
        }
        sender.blockContact("bob")
        check(sender.listContacts().single().state == ContactState.BLOCKED)

        val invite = deriveInvite(ByteArray(32) { id[it % 16] })
        sender.joinChannel("derived", invite)
        sender.watchChanges().use { changes ->
            val derivedId = receiver.sendTo(invite, ByteArray(1))
            while (sender.listHistory("derived", 1u).isEmpty()) changes.waitForChange()
            check(sender.deleteMessage("derived", derivedId))
        }
        receiver.waitUntilFlushed()

        receiver.setMuted("friends", true)
        Client.openOffline("$directory/receiver", mayProve = false).use { extension ->
            check(extension.getPushStatus().let { it.state == PushState.DISABLED && it.mutedChats == listOf("friends") })
            check(runCatching { extension.handlePush(ByteArray(9)) }.exceptionOrNull() is SelkieException.Invalid)
        }

        check(receiver.handleAlarm() != null) { "a connected client needs an alarm" }
        val error = runCatching { sender.send("unknown", ByteArray(0)) }.exceptionOrNull()
        check(error is SelkieException.Invalid) { "expected SelkieException.Invalid, got $error" }
        checkClose(sender, "$directory/sender")
    }
