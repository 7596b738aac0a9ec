package store

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/wire/protocol"
)

type slowReader struct{}

func (slowReader) Read([]byte) (int, error) {
	time.Sleep(time.Second)
	return 0, io.EOF
}

func TestWaitsAreDividedBetweenTheNetworkAndTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter waitMeter
		err := meter.measure(slowReader{}, func(content io.Reader) error {
			time.Sleep(3 * time.Second)
			_, err := io.ReadAll(content)
			return err
		})
		if expected, actual := (protocol.StoreWaits{Network: time.Second, Disk: 3 * time.Second}), meter.getWaits(); err != nil || actual != expected {
			t.Fatalf("expected %+v, actual %+v, %v", expected, actual, err)
		}
	})
}
