package environment

import "mirova.example/viewsync/internal/tuning"

// Tuning holds the policies that the driver gives the node.
type Tuning = tuning.Tuning

// MaxPipelineDepth bounds Tuning.PipelineDepth.
const MaxPipelineDepth = tuning.MaxPipelineDepth

// NewDefaultTuning returns the defaults for a cluster of replicaCount replicas.
func NewDefaultTuning(replicaCount int) Tuning { return tuning.NewDefaultTuning(replicaCount) }
