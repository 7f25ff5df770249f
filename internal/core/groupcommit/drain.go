package groupcommit

// WriteRemaining runs the writes that no group has started. The loop has stopped, and its last group has been written.
func (q *Queue) WriteRemaining() error {
	remaining := group{writes: q.next.writes}
	q.next = group{}
	return remaining.run(q.store)
}
