//go:build linux

package main

import "fmt"

const quietWeight, quietQuantum = 10, 22

// runFlood gives a hot edge's load, from random sources, to an edge with a quiet one's rate.
func runFlood() error {
	input, err := floodTraffic.buildLoad()
	if err != nil {
		return err
	}
	run := edgeRun{load: input, batchLength: 64, quantum: quietQuantum}.start(1)
	var contenders []contender
	for _, weight := range []float64{quietWeight, 3, 1} {
		contenders = append(contenders, contender{fmt.Sprintf("1/%g", weight), func() (result, error) {
			run.weight = weight
			return run.measureCoreShare()
		}})
	}
	if err := compare("Random sources at 3 M packets/s, sealing included", "% of a core", contenders...); err != nil {
		return err
	}
	fmt.Printf("peak resident memory without the frames: %d MiB\n", (readUsage().Maxrss<<10-bufferBytes-descriptorBytes)>>20)
	return nil
}
