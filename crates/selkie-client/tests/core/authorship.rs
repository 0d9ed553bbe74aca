//! Which messages a member's other devices recognize as its own.
