package node

import "fmt"

// handleDivergence ends execution, answers and votes for the rest of the process. The process keeps running,
// because a restart would usually diverge again, and keeps reporting its result chain so that peers can
// compare theirs.
func (n *Node) handleDivergence(cause error) {
	if n.divergence != nil {
		return
	}
	n.divergence = fmt.Errorf("%w: the application is not deterministic, differs from that of the other replicas, or memory is damaged", cause)
	n.runtime.Mark("execution_diverged")
	n.pipeline.Halt()
	n.startup.Halt()
}

// HasDiverged reports whether this replica's results are known to differ from those of a correct one.
func (n *Node) HasDiverged() bool { return n.divergence != nil }
