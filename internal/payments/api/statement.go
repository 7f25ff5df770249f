package api

import "fmt"

// The beginnings of the lines of a statement that its receiver acts on. No other line begins with one of them.
const (
	// A cursor in hexadecimal follows StatementCursorRow and StatementCursorComment.
	StatementCursorRow     = "cursor,"
	StatementCursorComment = "<!-- cursor "
	// One of the following begins the last line.
	StatementClosingRow     = "closing_balance,"
	StatementProvisionalRow = "provisional_closing_balance,"
	StatementEndTags        = "</Stmt></BkToCstmrStmt></Document>"
)

// IncompleteStatementError means that the output holds only the beginning of a statement.
type IncompleteStatementError struct {
	// Cursor selects the rest of the statement.
	Cursor string
	Cause  error
}

func (e *IncompleteStatementError) Error() string {
	return fmt.Sprintf("the statement is incomplete, and continues at cursor %s: %v", e.Cursor, e.Cause)
}

// Unwrap returns Cause.
func (e *IncompleteStatementError) Unwrap() error { return e.Cause }
