# Leads on rotations, holds and deletion

| Lead | Result |
|---|---|
| A kill hides a held text from `peek` until the next connection | Fixed ([killed-process-hides-early-text](bugs/killed-process-hides-early-text.md)), except while the next client stays suspended |
| A home without history keeps its expired text after reading the echo | Fixed ([expired-text-outlasts-its-echo](bugs/expired-text-outlasts-its-echo.md)) |
| `send_to` with a losing secret reaches removed members | Already fixed ([losing-rotation-code](bugs/losing-rotation-code.md)) |
| Texts that wait for a rotation use up `get_quota` | Already fixed ([chat-starves-other-chats](bugs/chat-starves-other-chats.md)) |
| A deletion keeps a direct text from the other devices | Already fixed ([deletion-drops-device-copy](bugs/deletion-drops-device-copy.md)); see [what remains](bugs/replaced-home-misses-deleted-text.md) |
