package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/durablefile"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/support/wallclock"
)

const (
	// The replica writes clockFileName, and "viewsync clock confirm" writes confirmationFileName. Each holds a clockFile.
	clockFileName        = "clock.json"
	confirmationFileName = "clock-confirmation.json"
	bootIDPath           = "/proc/sys/kernel/random/boot_id"
	clockFileInterval    = 250 * time.Millisecond
)

var processStartTime = time.Now()

// CheckStartTime fails if the process started with a wall clock after 2157, when time.Now has no monotonic reading.
// Every duration since the start would then become negative once the clock is corrected, and no timer would expire.
func CheckStartTime() error {
	if processStartTime == processStartTime.Round(0) { //nolint:staticcheck // Equal ignores a missing monotonic reading.
		return fmt.Errorf("the machine's clock was %s at the start of this process, expected a year before 2157; correct the clock and start again",
			processStartTime.UTC().Format(time.RFC3339))
	}
	return nil
}

// clockFile holds a trusted time of day at boot time 0. Origin is valid only in the boot with BootID.
type clockFile struct {
	BootID string    `json:"boot_id"`
	Origin time.Time `json:"origin"`
}

func (s *server) getClockPath() string {
	return filepath.Join(s.directory.GetDataPath(), clockFileName)
}

// loadClockOrigin returns the zero time unless an origin has been saved at path since the machine started.
func loadClockOrigin(path string) (time.Time, error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, nil
	}
	var saved clockFile
	if err == nil {
		err = json.Unmarshal(encoded, &saved)
	}
	bootID, bootError := os.ReadFile(bootIDPath)
	if err = errors.Join(err, bootError); err != nil || saved.BootID != string(bootID) {
		return time.Time{}, err
	}
	return saved.Origin, nil
}

func saveClockOrigin(path string, origin time.Time) error {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return err
	}
	return durablefile.Replace(path, 0o600, func(writer io.Writer) error {
		return json.NewEncoder(writer).Encode(clockFile{string(bootID), origin.UTC()})
	})
}

// keepClockOriginSaved writes each new value of clockOrigin, off the loop, until ctx ends.
func (s *server) keepClockOriginSaved(ctx context.Context) {
	var saved, failed *time.Time
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, clockFileInterval) == nil
		origin := s.clockOrigin.Load()
		if origin == saved {
			continue
		}
		if err := saveClockOrigin(s.getClockPath(), *origin); err == nil {
			saved = origin
		} else if origin != failed {
			failed = origin
			s.Logger.Warn("cannot save the clock origin, so a restart would not detect a clock step", "error", err)
		}
	}
}

// ConfirmClock makes the replica of directory trust now, a reading of the machine's clock at this moment, until the clock
// steps or the machine reboots.
func ConfirmClock(directory *config.Directory, now time.Time) error {
	return saveClockOrigin(getConfirmationPath(directory), now.Add(-wallclock.ReadBootClock()))
}

func getConfirmationPath(directory *config.Directory) string {
	return filepath.Join(directory.GetDataPath(), confirmationFileName)
}

// watchClockConfirmations passes each result of ConfirmClock to the node, until ctx ends.
func (s *server) watchClockConfirmations(ctx context.Context) {
	var applied time.Time
	warnings := rate.Sometimes{Interval: time.Minute}
	for {
		origin, err := loadClockOrigin(getConfirmationPath(s.directory))
		if err != nil {
			warnings.Do(func() { s.Logger.Warn("cannot read the confirmation of the clock", "error", err) })
		}
		if !origin.IsZero() && !origin.Equal(applied) {
			applied = origin
			s.loop.runEvent(func() { s.node.Load().ConfirmClock(origin) })
		}
		if wait.Sleep(ctx, clockFileInterval) != nil {
			return
		}
	}
}
