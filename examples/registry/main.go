// Command registry is a second replicated application: a first-come register of names. It uses only
// the public packages.
//
//	viewsync init --dir names --replicas 4 --currency ""
//	registry replica --dir names/replica-0     (and likewise replicas 1 to 3)
//	registry claim --dir names/replica-2 alpha
//	registry verify --dir names/replica-0      (after stopping that replica)
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/replica"
)

func main() {
	log.SetFlags(0)
	if err := runCommand(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(arguments []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	switch {
	case len(arguments) == 3 && arguments[0] == "replica" && arguments[1] == "--dir":
		return replica.Run(ctx, arguments[2], &registry{}, replica.Options{})
	case len(arguments) == 3 && arguments[0] == "verify" && arguments[1] == "--dir":
		report, err := replica.Verify(ctx, arguments[2], &registry{})
		if err == nil {
			fmt.Printf("verified blocks %d to %d\n", report.FirstSequence, report.LastSequence)
		}
		return err
	case len(arguments) == 4 && arguments[0] == "claim" && arguments[1] == "--dir":
		return submitClaim(ctx, arguments[2], arguments[3])
	}
	return errors.New("usage: registry replica|verify --dir DIRECTORY | registry claim --dir DIRECTORY NAME")
}

func submitClaim(ctx context.Context, directory, name string) error {
	member, err := client.Open(directory)
	if err != nil {
		return err
	}
	defer member.Close()
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	saved, err := member.Submit(ctx, []byte(name))
	if err != nil {
		return err
	}
	switch result := string(saved.Results[0]); result {
	case resultInvalid:
		return fmt.Errorf("name is %q, expected to match %s", name, namePattern)
	case resultFull:
		return fmt.Errorf("the registry holds its limit of %d names", maxNameCount)
	default:
		fmt.Printf("%s belongs to member %s\n", name, result)
		return nil
	}
}
