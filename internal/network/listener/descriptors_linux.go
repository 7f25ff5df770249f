package listener

import (
	"os"

	"golang.org/x/sys/unix"
)

// GrowDescriptorTable makes room for descriptorCount open files, or as many as the limit allows. Linux otherwise
// doubles the table on demand, and each time every open, accept and dial of the process waits for tens of
// milliseconds. This call takes that long once, and delays nothing that fits the present table.
func GrowDescriptorTable(descriptorCount int) {
	// After any failure, the table grows on demand.
	file, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer file.Close()
	if duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, min(descriptorCount, getOpenFileLimit())-1); err == nil {
		_ = unix.Close(duplicate)
	}
}
