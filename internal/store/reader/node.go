package reader

import "fmt"

// SetNodeID records the node of this store's directory. Stores of different nodes refuse each other's requests.
func (r *Reader) SetNodeID(nodeID string) { r.nodeID.Store(nodeID) }

// getNodeID returns "" until the store's segments are open.
func (r *Reader) getNodeID() string {
	nodeID, _ := r.nodeID.Load().(string)
	return nodeID
}

// SetForeign records whether the leader has found this store's directory to be of another node.
func (r *Reader) SetForeign(isForeign bool) {
	if wasForeign := r.isForeign.Swap(isForeign); isForeign && !wasForeign {
		r.ClearCache()
	}
}

// CheckNode returns ErrUnavailable while this store's directory is of another node.
func (r *Reader) CheckNode() error {
	if r.isForeign.Load() {
		return fmt.Errorf("%w: store %s has the directory of another node", ErrUnavailable, r.options.Name)
	}
	return nil
}
