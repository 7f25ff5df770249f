package config

import (
	"bytes"
	"maps"

	"github.com/pelletier/go-toml/v2/unstable"
)

// decodeCluster decodes a cluster file without validating it. The table [application] has a key for each declared bank
// code, and the TOML decoder compares each key of a table with all earlier ones, so those entries bypass it.
func decodeCluster(path string, content []byte) (*Cluster, error) {
	parameters, remainder := extractStringEntries(content, "application")
	var cluster Cluster
	if err := decodeVersionedTOML(path, remainder, FormatVersion, &cluster); err != nil {
		return nil, err
	}
	if len(parameters) > 0 {
		maps.Copy(parameters, cluster.Application)
		cluster.Application = parameters
	}
	return &cluster, nil
}

// extractStringEntries returns the entries of the form key = "value" under the header [tableName], and a copy of content
// with spaces in their stead, so that line numbers stay. Repeated keys, other values and syntax errors remain for the
// decoder to report.
func extractStringEntries(content []byte, tableName string) (entries map[string]string, remainder []byte) {
	entries = map[string]string{}
	rangeByKey := map[string]unstable.Range{}
	isInTable := false
	var parser unstable.Parser
	parser.Reset(content)
	for parser.NextExpression() {
		expression := parser.Expression()
		keyParts := expression.Key()
		keyParts.Next()
		key := string(keyParts.Node().Data)
		if expression.Kind != unstable.KeyValue {
			isInTable = expression.Kind == unstable.Table && key == tableName && keyParts.IsLast()
			continue
		}
		if !isInTable {
			continue
		}
		_, isRepeated := rangeByKey[key]
		rangeByKey[key] = expression.Raw
		if !isRepeated && keyParts.IsLast() && expression.Value().Kind == unstable.String {
			entries[key] = string(expression.Value().Data)
		} else {
			delete(entries, key)
		}
	}
	remainder = bytes.Clone(content)
	for key := range entries {
		entryRange := rangeByKey[key]
		for offset := entryRange.Offset; offset < entryRange.Offset+entryRange.Length; offset++ {
			if remainder[offset] != '\n' {
				remainder[offset] = ' '
			}
		}
	}
	return entries, remainder
}
