package application

// Motion is a matter of the application that the members vote on. It holds the words after
// "viewsync members propose motion", such as {"bank-code", "DE37040044", "3"}: at least one, and untrusted.
type Motion []string

// Governed is an optional interface of an Application that the members control by vote. In both methods,
// context names the proposer and no key.
type Governed interface {
	// DescribeMotion returns what motion would do, in a sentence that each member reads before it signs,
	// or why it is invalid in the current state. It must not change the state. Whether it fails must be
	// deterministic; the wording need not be.
	DescribeMotion(context Context, motion Motion) (string, error)

	// ApplyMotion is called once, between two requests, when a quorum has approved motion. DescribeMotion
	// has just accepted it.
	ApplyMotion(context Context, motion Motion)
}

// MotionClassifier is an optional interface of a Governed application. From protocol version 3 on, a decision closes
// the open motions on its subject, and a proposal that repeats the latest decision on a subject has no effect.
// Without this interface all motions have one subject.
type MotionClassifier interface {
	// GetMotionSubject returns equal text for two motions if one can override the other. DescribeMotion has
	// accepted motion at some time. The result must depend on nothing else, not even on the state.
	GetMotionSubject(motion Motion) string
}
