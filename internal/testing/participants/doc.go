// Package participants has one scenario, as a test: many participants pay each other while a voter sends them false responses, a part
// of them is disconnected, and business days close. It checks every outcome, stream, statement and day report.
// docs/internals/participants.md describes how to run it at full size.
package participants
