package environment

import "fmt"

// FailInvariant stops the replica because of a violated local invariant. A replica that continued could sign a
// statement that conflicts with an earlier one. The checked condition must hold whatever peers send.
func (r Runtime) FailInvariant(violation error) {
	r.Fail(fmt.Errorf("an invariant is violated, which is a bug: %w", violation))
}
