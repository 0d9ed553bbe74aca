# A silent item to a closed inbox was accepted and lost

**Found by** a model's reading of `repeat_texts`. A device that has been offline sends before it learns that its contact has changed its inbox. Its texts were repeated, and its receipts were not.

**Cause.** An item's content was erased at its acceptance.

**Fix.** An application's item to a contact keeps its content and the inbox's location for as long as a home without history keeps a text, or until its lifetime ends. The conditions that repeat a text then make it wait for another message.

**Tests.** `items_to_a_closed_inbox_are_repeated_and_then_erased`.
