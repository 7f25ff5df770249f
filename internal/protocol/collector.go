package protocol

// Collectable is a pointer to a signed statement.
type Collectable interface {
	comparable
	Signed
}

// Collector holds at most one statement of each member. Signatures are checked only once enough
// statements match, in one batch, and one such batch at a time.
type Collector[T Collectable] struct {
	committee   *Committee
	statements  []T
	count       int
	isVerifying bool
}

// NewCollector returns an empty collector for the members of committee.
func NewCollector[T Collectable](committee *Committee) *Collector[T] {
	return &Collector[T]{committee: committee, statements: make([]T, committee.MemberCount())}
}

// Get returns the statement of member, or nil.
func (c *Collector[T]) Get(member MemberID) T { return c.statements[member] }

// Put replaces the statement of its signer, who is a member.
func (c *Collector[T]) Put(statement T) {
	var none T
	if c.statements[statement.GetSigner()] == none {
		c.count++
	}
	c.statements[statement.GetSigner()] = statement
}

// Remove drops statement unless it has been replaced.
func (c *Collector[T]) Remove(statement T) {
	var none T
	if c.statements[statement.GetSigner()] == statement {
		c.statements[statement.GetSigner()] = none
		c.count--
	}
}

// Select returns the matching statements by ascending signer. It returns nil if there are fewer than
// minimum, or while a verification is in progress.
func (c *Collector[T]) Select(minimum int, matches func(T) bool) []T {
	if c.isVerifying || c.count < minimum {
		return nil
	}
	var none T
	selected := make([]T, 0, c.count)
	for _, statement := range c.statements {
		if statement != none && matches(statement) {
			selected = append(selected, statement)
		}
	}
	if len(selected) < minimum {
		return nil
	}
	return selected
}

// BeginVerification suspends Select until EndVerification, and returns the committee to verify with.
func (c *Collector[T]) BeginVerification() *Committee {
	c.isVerifying = true
	return c.committee
}

// EndVerification removes the statements that proved invalid.
func (c *Collector[T]) EndVerification(invalid []T) {
	c.isVerifying = false
	for _, statement := range invalid {
		c.Remove(statement)
	}
}
