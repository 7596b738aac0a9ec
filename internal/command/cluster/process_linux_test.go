package cluster

import "testing"

func TestProcessWhoseLogIsOnAFullDiskIsAlwaysRestarted(t *testing.T) {
	exits := make(chan Exit, 4*maxStartFailures)
	process := &Process{LogPath: "/dev/full", arguments: []string{"/bin/sh", "-c", "exit 1"}, reportExit: func(exit Exit) { exits <- exit }}
	process.Start()
	defer process.Stop(0)
	for range maxStartFailures + 1 {
		if exit := <-exits; exit.Permanent {
			t.Fatalf("expected a restart, actual %+v", exit)
		}
	}
}
