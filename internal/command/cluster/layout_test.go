package cluster

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"reflect"
	"testing"
)

func TestNoFlippedBitChangesTheLayout(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	written := &Directory{Path: t.TempDir()}
	err := written.writeLayout(Layout{NodeID: "node", Coordinators: 3, Stores: 2, Replicas: 2, StoreIndexes: []int{1, 2}})
	for _, name := range []string{"store-1", "store-2", "coordinator-0", "coordinator-1", "coordinator-2", "store-01", "stores"} {
		err = errors.Join(err, os.Mkdir(written.getPath(name), 0o755))
	}
	content, readErr := os.ReadFile(written.getPath(layoutFileName))
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	restored := Layout{Coordinators: 3, Stores: 2, StoreIndexes: []int{1, 2}}
	for bit := range 8 * len(content) {
		damaged := bytes.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		actual := &Directory{Path: written.Path}
		err := errors.Join(os.WriteFile(written.getPath(layoutFileName), damaged, 0o644), actual.readLayout())
		if err != nil || !reflect.DeepEqual(actual.Layout, restored) && !reflect.DeepEqual(actual.Layout, written.Layout) {
			t.Fatalf("%s: expected the written or the restored layout, actual %+v, error %v", damaged, actual.Layout, err)
		}
	}
}
