package main

import (
	"os"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/testing/suite"
)

func newPlotCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:     "plot SUITE.json",
		Short:   "Draw the plots of an earlier suite run again",
		Example: "  viewsync-chaos plot results/suite.json --output-dir journal/plots",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			result, err := suite.ReadResult(arguments[0])
			if err != nil {
				return err
			}
			if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
				return err
			}
			return result.WritePlots(outputDirectory)
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-dir", "results", "directory for the SVG files")
	return command
}
