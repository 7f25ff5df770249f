package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server/admin"
)

var statementNames = map[protocol.Tag]string{protocol.TagProposal: "proposals", protocol.TagPrepare: "PREPARE votes", protocol.TagCommit: "COMMIT votes"}

func newVerifyEvidenceCommand() *cobra.Command {
	var clusterPath string
	command := &cobra.Command{
		Use:   "verify-evidence FILE",
		Short: "Check offline that a replica signed conflicting statements",
		Long: `Check the proofs of equivocation that a replica serves at /v1/evidence on its admin address. Only the
cluster file is needed. It fails unless FILE holds a proof and every proof is valid.`,
		Example: `  curl -f http://127.0.0.1:7102/v1/evidence > evidence.json
  viewsync verify-evidence --cluster cluster/cluster.toml evidence.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := config.LoadCluster(clusterPath)
			if err != nil {
				return err
			}
			equivocations, err := verifyEvidenceFile(arguments[0], cluster.GetEpochs())
			if err != nil {
				return err
			}
			members := cluster.ListMembers()
			for _, proof := range equivocations {
				name := "not in the cluster file"
				if int(proof.Signer) < len(members) {
					name = members[proof.Signer].Name
				}
				fmt.Fprintf(command.OutOrStdout(), "Valid: replica %d (%s) signed %s for blocks %s and %s at view %d, sequence %d of epoch %d.\n",
					proof.Signer, name, statementNames[proof.Tag],
					proof.Blocks[0].Hash, proof.Blocks[1].Hash, proof.Blocks[0].View, proof.Blocks[0].Sequence, proof.Epoch)
			}
			return nil
		},
	}
	addClusterFileFlag(command, &clusterPath)
	return command
}

func verifyEvidenceFile(path string, known *protocol.Epochs) ([]protocol.Equivocation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	equivocations, err := admin.VerifyEvidence(known, file)
	if err != nil {
		return nil, fmt.Errorf("%s proves no equivocation: %w", path, err)
	}
	return equivocations, nil
}
