//go:build !linux

package listener

// GrowDescriptorTable does nothing, because only Linux is known to pause while it grows the table.
func GrowDescriptorTable(int) {}
