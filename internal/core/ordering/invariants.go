package ordering

import "errors"

// CheckInvariants returns an error if the state of the engine or the pacemaker is inconsistent.
func (i *Instance) CheckInvariants() error {
	return errors.Join(i.Engine.CheckInvariants(), i.pacemaker.CheckInvariants())
}
