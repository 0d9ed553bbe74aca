import Foundation
import SelkieFFI

extension Client {
    /// Opens the directory `home`, and first installs `networkFile` in it. A corrected file of the same network replaces
    /// the old one.
    public static func create(home: String, networkFile: String, options: HomeOptions = HomeOptions()) async throws -> Client {
        let call = PendingClient()
        try await call.openHome(home: home, networkFile: networkFile, isSuspended: false, mayProve: true, options: options)
        return call.getClient()
    }

    /// Opens a `home` that `create` has set up.
    public static func open(home: String, options: HomeOptions = HomeOptions()) async throws -> Client {
        let call = PendingClient()
        try await call.openHome(home: home, networkFile: nil, isSuspended: false, mayProve: true, options: options)
        return call.getClient()
    }

    /// Opens an existing `home` for `handlePush`, without going online. Without `mayProve` it fits a notification extension.
    public static func openOffline(home: String, mayProve: Bool, options: HomeOptions = HomeOptions()) async throws -> Client {
        let call = PendingClient()
        try await call.openHome(home: home, networkFile: nil, isSuspended: true, mayProve: mayProve, options: options)
        return call.getClient()
    }
}

extension ClientProtocol {
    /// Waits for the oldest unread message, passes it to `handle`, and marks it as read once `handle` has returned. If the
    /// task is cancelled before `handle` runs, or `handle` throws, the message stays unread.
    public func receive(
        channel: String?,
        isolation: isolated (any Actor)? = #isolation,
        handle: (Message) async throws -> Void
    ) async throws {
        let claim = startClaim()
        // A task of its own is not cancelled with the caller's.
        let release = { @Sendable (isHandled: Bool) in Task { try await claim.releaseMessage(isHandled: isHandled) } }
        do {
            let message = try await claim.claimMessage(channel: channel)
            try Task.checkCancellation()
            try await handle(message)
        } catch {
            try await release(false).value
            throw error
        }
        try await release(true).value
    }

    /// Takes the `payload` of a push, reads the texts that it announces, and returns those to show. It ends within 25 s, and a
    /// client that is offline stays so. After a cancellation, the next call returns the texts.
    public func handlePush(payload: Data) async throws -> PushResult {
        let call = startPush()
        do {
            return try await call.takeResult(payload: payload)
        } catch let error as CancellationError {
            // A task of its own is not cancelled with the caller's.
            try await Task { try await call.cancel() }.value
            throw error
        }
    }
}

/// Receives the result of one poll of a Rust future.
private final class PollReceiver: Sendable {
    let (pollCodes, sender) = AsyncStream.makeStream(of: Int8.self)
}

/// Polls `rustFuture` until it is ready, or throws `CancellationError`. Every asynchronous call waits here, because
/// `cancellation.patch` puts this in the place of uniffi's loop, which ignores cancellation.
func waitUntilReady(
    _ rustFuture: UInt64,
    _ poll: (UInt64, @escaping UniffiRustFutureContinuationCallback, UInt64) -> Void,
    readyCode: Int8
) async throws {
    while true {
        try Task.checkCancellation()
        let receiver = PollReceiver()
        // Rust calls back exactly once for each poll, at the latest when the future is freed.
        let callback: UniffiRustFutureContinuationCallback = { handle, pollCode in
            let pointer = UnsafeRawPointer(bitPattern: UInt(handle))!
            let sender = Unmanaged<PollReceiver>.fromOpaque(pointer).takeRetainedValue().sender
            sender.yield(pollCode)
            sender.finish()
        }
        poll(rustFuture, callback, UInt64(UInt(bitPattern: Unmanaged.passRetained(receiver).toOpaque())))
        // A cancellation ends the stream.
        for await pollCode in receiver.pollCodes where pollCode == readyCode {
            return
        }
    }
}
