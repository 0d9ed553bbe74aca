import Foundation
import Selkie

struct HandlerError: Error {}

/// Two members exchange a message on a live network. Arguments: a network file and a scratch directory.
@main @MainActor struct Exchange {
    static func main() async throws {
        let networkFile = CommandLine.arguments[1], directory = CommandLine.arguments[2]
        let options = HomeOptions(key: Data(repeating: 7, count: 32))
        let sender = try await Client.create(home: "\(directory)/sender", networkFile: networkFile, options: options)
        let receiver = try await Client.create(home: "\(directory)/receiver", networkFile: networkFile)
        try await sender.register(credential: nil)
        try await receiver.register(credential: nil)
        try receiver.joinChannel(name: "friends", inviteCode: sender.createChannel(name: "friends"))

        let payload = Data("grüß dich".utf8)
        let id = try sender.send(channel: "friends", payload: payload)
        guard case .accepted = try await sender.waitUntilSettled(id: id) else { fatalError("not accepted") }
        do {
            try await receiver.receive(channel: "friends") { _ in throw HandlerError() }
            fatalError("the handler's error was dropped")
        } catch is HandlerError {}
        // The handler may use the main actor's state.
        var received: [Message] = []
        try await receiver.receive(channel: "friends") { received.append($0) }
        precondition(received.map(\.id) == [id] && received[0].payload == payload)
        do {
            _ = try sender.send(channel: "unknown", payload: Data())
            fatalError("an unknown channel was accepted")
        } catch SelkieError.Invalid {}

        try await checkCancelledCalls(sender: sender, receiver: receiver)
        try await checkOutbox(sender: sender, receiver: receiver)
        try receiver.acceptContact(name: "alice", code: sender.inviteContact(name: "bob"))
        let directId = try sender.send(channel: "bob", payload: payload)
        try await receiver.receive(channel: "alice") { precondition($0.id == directId && $0.channel == "alice") }

        let photo = URL(fileURLWithPath: "\(directory)/photo.jpg"), content = Data(repeating: 7, count: 200_000)
        try content.write(to: photo)
        _ = try sender.sendFile(channel: "bob", file: OutgoingFile(path: photo.path, caption: "beach"))
        try await receiver.receive(channel: "alice") {
            let attachment = parseAttachment(payload: $0.payload)!
            let downloadId = try receiver.startDownload(attachment: attachment, directory: "\(directory)/saved")
            let saved = try await Data(contentsOf: URL(fileURLWithPath: receiver.waitForDownload(id: downloadId)))
            precondition(attachment.caption == "beach" && saved == content)
        }
        try sender.blockContact(name: "bob")
        let states = try sender.listContacts().map(\.state)
        precondition(states == [.blocked])

        let invite = try deriveInvite(secret: id + id), changes = sender.watchChanges()
        try sender.joinChannel(name: "derived", inviteCode: invite)
        let derivedId = try receiver.sendTo(inviteCode: invite, payload: payload)
        while try sender.listHistory(channel: "derived", limit: 1).isEmpty { try await changes.waitForChange() }
        let wasDeleted = try sender.deleteMessage(channel: "derived", id: derivedId)
        precondition(wasDeleted)

        let deadline = try await receiver.handleAlarm()
        precondition(deadline != nil, "a connected client needs an alarm")
    }

    /// Replaces a typing notice, and rotates and archives a channel.
    static func checkOutbox(sender: Client, receiver: Client) async throws {
        try receiver.joinChannel(name: "team", inviteCode: sender.createChannel(name: "team"))
        let typing = SendOptions(lifetime: 120, replacementKey: "typing")
        receiver.goOffline()
        let ids = try (0..<2).map { try receiver.sendSilent(channel: "team", payload: Data([$0]), options: typing) }
        let reason = try receiver.getStopReason(id: ids[0])
        receiver.goOnline()
        let items = try await sender.peekSilentItems(channel: "team", limit: 9)
        precondition(reason == .replaced && items.map(\.id) == [ids[1]])
        try sender.markItemsRead(items: items)

        try receiver.applyRotation(name: "team", inviteCode: sender.rotateChannel(name: "team"))
        try receiver.archiveChannel(name: "team")
        let names = try receiver.listArchivedChannels()
        precondition(names == ["team"])
    }

    /// Each call would otherwise wait for ever. A cancellation also neither loses nor repeats a message.
    static func checkCancelledCalls(sender: Client, receiver: Client) async throws {
        receiver.goOffline()
        let calls = [
            Task { try await receiver.receive(channel: "friends") { _ in fatalError("no message is unread") } },
            Task { _ = try await receiver.peek(channel: nil) },
            Task { _ = try await receiver.waitUntilCaughtUp() },
            Task { try await receiver.waitUntilConnected() },
            Task { while true { try await receiver.watchChanges().waitForChange() } },
        ]
        try await Task.sleep(for: .milliseconds(200))
        for call in calls {
            call.cancel()
            guard case .failure(is CancellationError) = await call.result else { fatalError("expected a cancellation") }
        }
        receiver.goOnline()

        let ids = try (0..<3).map { try sender.send(channel: "friends", payload: Data([$0])) }
        while try receiver.getStatus().unreadCount < ids.count { try await Task.sleep(for: .milliseconds(10)) }
        var handledIds: [Data] = []
        var delay = Duration.zero
        while try receiver.getStatus().unreadCount > 0 {
            let call = Task { try await receiver.receive(channel: "friends") { handledIds.append($0.id) } }
            delay += delay / 8 + .microseconds(10)
            try await Task.sleep(for: delay)
            call.cancel()
            _ = await call.result
        }
        precondition(handledIds.count == ids.count && Set(handledIds) == Set(ids), "a message was lost or repeated")
    }
}
