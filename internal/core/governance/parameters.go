package governance

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// ParameterNames lists what KindParameter can set.
const ParameterNames = "base_timeout, status_interval, lane_weight, checkpoint_bytes, checkpoint_blocks, protocol_version"

func setParameter(next *protocol.Configuration, words []string) (err error) {
	if len(words) != 2 {
		return fmt.Errorf("parameter change has %d words, expected a name and a value", len(words))
	}
	name, text := words[0], words[1]
	parseInteger := func(lowest, highest uint64) (value uint64) {
		if value, err = strconv.ParseUint(text, 10, 64); err != nil || value < lowest || value > highest {
			err = fmt.Errorf("%s is %q, expected %d to %d", name, text, lowest, highest)
		}
		return value
	}
	switch name {
	case "base_timeout":
		next.BaseTimeout, err = time.ParseDuration(text)
	case "status_interval":
		next.StatusInterval, err = time.ParseDuration(text)
	case "lane_weight":
		next.LaneWeight = uint32(parseInteger(1, math.MaxUint32))
	case "checkpoint_bytes":
		next.CheckpointBytes = parseInteger(4096, 1<<40)
	case "checkpoint_blocks":
		next.CheckpointBlocks = parseInteger(1, 1<<30)
	case "protocol_version":
		next.Version = protocol.Version(parseInteger(uint64(next.Version)+1, math.MaxUint8))
	default:
		err = fmt.Errorf("parameter is %q, expected one of %s", name, ParameterNames)
	}
	return err
}
