//! Signed anchors and fences, and the rule that orders them.
