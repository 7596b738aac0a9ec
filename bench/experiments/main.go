// Command experiments prints the segment boundaries that the headers of an archive
// directory give: a segment ends once it has 4,096 operations or 4,096 ledgers.
package main

import (
	"encoding/json"
	"log"
	"os"
	"path/filepath"

	"ledgersync/internal/archive"
	"ledgersync/internal/chain"
)

func main() {
	starts := []chain.Sequence{0}
	var startFeePool int64
	for checkpoint := chain.Sequence(63); ; checkpoint += chain.CheckpointLedgers {
		file, err := os.Open(filepath.Join(os.Args[1], archive.GetCheckpointPath(archive.CategoryLedger, checkpoint)))
		if err != nil {
			if starts[len(starts)-1] != checkpoint-63 {
				starts = append(starts, checkpoint-63)
			}
			break
		}
		content := archive.NewDecompressor(file)
		ledgers, err := archive.ReadHeaders(content, checkpoint, nil)
		if err != nil {
			log.Fatal(err)
		}
		content.Close()
		file.Close()
		header, err := archive.ParseHeader(ledgers[len(ledgers)-1].Header)
		if err != nil {
			log.Fatal(err)
		}
		if (header.FeePool-startFeePool)/int64(header.BaseFee) >= 4096 || checkpoint+1-starts[len(starts)-1] == 4096 {
			starts, startFeePool = append(starts, checkpoint+1), header.FeePool
		}
	}
	if err := json.NewEncoder(os.Stdout).Encode(starts); err != nil {
		log.Fatal(err)
	}
}
