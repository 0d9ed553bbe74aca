package selkie

import kotlinx.coroutines.CancellationException
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.withContext
import java.util.concurrent.atomic.AtomicBoolean

/**
 * One identity with its channels, outbox and received messages. It is safe to share between threads. The methods that do not suspend
 * use only the local database.
 */
class Client private constructor(
    private val native: NativeClient,
) : NativeClientInterface by native,
    AutoCloseable {
    private val isClosed = AtomicBoolean()

    /** Closes the connections and releases the home. Calls that are still waiting continue until they are cancelled. */
    override fun close() {
        // Each waiting call keeps the native client alive.
        if (!isClosed.getAndSet(true)) native.use { it.goOffline() }
    }

    /**
     * Waits for the oldest unread message, passes it to [handle], and marks it as read once [handle] has returned. If the
     * call is cancelled before that, or [handle] throws, the message stays unread. Concurrent calls get different messages.
     */
    @Throws(SelkieException::class)
    suspend fun receive(
        channel: String?,
        handle: suspend (Message) -> Unit,
    ) {
        startClaim().use { claim ->
            var isHandled = false
            try {
                handle(claim.claimMessage(channel))
                isHandled = true
            } finally {
                withContext(NonCancellable) { claim.releaseMessage(isHandled) }
            }
        }
    }

    /**
     * Takes the [payload] of a push, reads the texts that it announces, and returns those to show. It ends within 25 s, and a
     * client that is offline stays so. After a cancellation, the next call returns the texts.
     */
    @Throws(SelkieException::class)
    suspend fun handlePush(payload: ByteArray): PushResult =
        startPush().use { call ->
            try {
                call.takeResult(payload)
            } catch (error: CancellationException) {
                withContext(NonCancellable) { call.cancel() }
                throw error
            }
        }

    companion object {
        /**
         * Opens the directory [home], and first installs [networkFile] in it. A corrected file of the same network replaces
         * the old one.
         */
        @Throws(SelkieException::class)
        suspend fun create(
            home: String,
            networkFile: String,
            options: HomeOptions = HomeOptions(),
        ): Client = runOpening { it.openHome(home, networkFile, isSuspended = false, mayProve = true, options) }

        /** Opens a [home] that [create] has set up. */
        @Throws(SelkieException::class)
        suspend fun open(
            home: String,
            options: HomeOptions = HomeOptions(),
        ): Client = runOpening { it.openHome(home, null, isSuspended = false, mayProve = true, options) }

        /** Opens an existing [home] for [handlePush], without going online. Without [mayProve] it never loads the proving key. */
        @Throws(SelkieException::class)
        suspend fun openOffline(
            home: String,
            mayProve: Boolean,
            options: HomeOptions = HomeOptions(),
        ): Client = runOpening { it.openHome(home, null, isSuspended = true, mayProve, options) }

        private suspend fun runOpening(openHome: suspend (PendingClient) -> Unit): Client =
            PendingClient().use { call ->
                openHome(call)
                Client(call.getClient())
            }
    }
}
