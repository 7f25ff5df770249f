package node

import "errors"

// CheckInvariants returns an error if the state of the node is inconsistent, which is a bug that no input from peers
// can cause. Each tick stops the node on such an error.
func (n *Node) CheckInvariants() error {
	return errors.Join(n.startup.CheckInvariants(), n.instance.CheckInvariants(), n.stateSync.CheckInvariants())
}

func (n *Node) assertInvariants() {
	if err := n.CheckInvariants(); err != nil {
		n.runtime.FailInvariant(err)
	}
}
