package replayable

import "fmt"

// patch replaces each of count occurrences of original in a file under GOROOT/src.
type patch struct {
	path, original, replacement string
	count                       int
}

// prepend returns the patch that inserts lines before the only occurrence of original.
func prepend(path, original, lines string) patch {
	return patch{path, original, lines + "\n" + original, 1}
}

// follow returns the patch that inserts lines after the only occurrence of original.
func follow(path, original, lines string) patch {
	return patch{path, original, original + "\n" + lines + "\n", 1}
}

// addedFiles maps a new file under GOROOT/src to its name in overlayFiles.
var addedFiles = map[string]string{
	"runtime/replay.go":               "overlay/runtime.go.txt",
	"internal/runtime/maps/replay.go": "overlay/maps.go.txt",
	"syscall/replay_linux.go":         "overlay/syscall.go.txt",
	"os/replay.go":                    "overlay/os.go.txt",
}

var patches = []patch{
	// The order of goroutines.
	follow("runtime/synctest.go", "\tgp.bubble = bubble\n\tdefer func() {\n\t\tgp.bubble = nil\n\t}()", "replayStart(gp)"),
	follow("runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "if replayEnqueue(gp) { return }"),
	prepend("runtime/proc.go", "\t// local runq\n", "replayDispatch(pp)"),
	prepend("runtime/proc.go", "\tif bubble != nil {\n\t\tbubble.decActive()\n\t}\n\n\tschedule()", "replayPark(gp)"),
	follow("runtime/proc.go", "func gosched_m(gp *g) {", "replayYield(gp)"),
	follow("runtime/proc.go", "func gdestroy(gp *g) {", "replayRelease(gp)"),
	prepend("runtime/coro.go", "\tsetGNoWB(&mp.curg, gnext)", "if bubble != nil { replay.holder.set(gnext) }"),
	follow("runtime/sema.go", "func internal_sync_nanotime() int64 {", "return 1 // no starvation mode"),

	// DurableMutexVariable.
	{"runtime/sema.go", "waitReasonSyncMutexLock)", "replayGetWaitReason(waitReasonSyncMutexLock))", 1},
	{"runtime/sema.go", "waitReasonSyncRWMutexLock)", "replayGetWaitReason(waitReasonSyncRWMutexLock))", 1},
	{"runtime/sema.go", "waitReasonSyncRWMutexRLock)", "replayGetWaitReason(waitReasonSyncRWMutexRLock))", 1},

	// Random numbers.
	prepend("runtime/rand.go", "\tglobalRand.state.Init(*seed)", "clear(seed[:])"),
	follow("runtime/rand.go", "func rand() uint64 {", "return replayRand()"),
	follow("runtime/rand.go", "func maps_rand() uint64 {", "return replay.mapRandom"),
	{"runtime/rand.go", "mp.cheaprand = rand()", "mp.cheaprand = bootstrapRand()", 1},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "replayChoose(gp.bubble != nil) % uint32(norder+1)", 1},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = replayChoose(true)", 1},

	// A select starts the timers of its channels in the order of their addresses.
	prepend("runtime/chan.go", "\t// lock protects all fields in hchan", "serial uintptr"),
	prepend("runtime/chan.go", "\tc.elemsize = uint16(elem.Size_)", "replay.channelCount++; c.serial = replay.channelCount"),
	follow("runtime/select.go", "func (c *hchan) sortkey() uintptr {", "return c.serial"),

	// Addresses in map keys. Colliding keys must fit into one table, since no split separates them. A larger one overflows a uint16.
	{"internal/runtime/maps/map.go", "typ.Hasher(", "hashKey(typ, ", 5},
	{"internal/runtime/maps/runtime.go", "typ.Hasher(", "hashKey(typ, ", 3},
	{"internal/runtime/maps/runtime_fast32.go", "typ.Hasher(", "hashKey(typ, ", 4},
	{"internal/runtime/maps/runtime_fast64.go", "typ.Hasher(", "hashKey(typ, ", 4},
	{"internal/runtime/maps/table.go", "typ.Hasher(", "hashKey(typ, ", 4},
	{"internal/runtime/maps/table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 8192", 1},
	follow("internal/runtime/maps/table.go", "func (t *table) split(typ *abi.MapType, m *Map) {",
		`if t.localDepth > 12 { fatal("a map has more than 7,000 keys that differ only in addresses") }`),

	// The effects of a collection: empty pools, finalizers, cleanups and weak pointers.
	follow("sync/pool.go", "func poolCleanup() {", "return"),
	{"runtime/mfinal.go", "if debug.sbrk != 0 {", "if true {", 1},
	{"runtime/mcleanup.go", "if debug.sbrk != 0 {", "if true {", 1},
	prepend("runtime/mheap.go", "\treturn unsafe.Pointer(getOrAddWeakHandle(p))", "weakReferents = &weakReferent{p, weakReferents}"),

	// Cost: a run is short and starts many goroutines, so their stacks start large and never shrink.
	{"runtime/stack.go", "var startingStackSize uint32 = fixedStack", "var startingStackSize uint32 = 16 << 10", 1},
	follow("runtime/stack.go", "func gcComputeStartingStackSize() {", "return"),
	{"runtime/proc.go", "newg = malg(stackMin)", "newg = malg(int32(startingStackSize) - stackSystem)", 1},
	follow("runtime/stack.go", "func shrinkstack(gp *g) {", "return"),

	// The machine. Outside the bubble, as in the initializer of a variable, the clock stands at StartTime.
	{"runtime/time.go", "return time_now()", fmt.Sprintf("return %d, 0, 0", StartTime.Unix()), 1},
	follow("runtime/debug.go", "func NumCPU() int {", "return 1"),
	follow("syscall/syscall_linux.go", "func RawSyscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {",
		"if emulateCall(trap, a2) { return }"),
	follow("os/file_unix.go", "func openFileNolog(name string, flag int, perm FileMode) (*File, error) {",
		`if isMachineFile(name) { return nil, &PathError{Op: "open", Path: name, Err: syscall.ENOENT} }`),
	{"os/types_unix.go", "{ return fs.modTime }", "{ return hideRealTime(fs.modTime) }", 1},
	{"os/dir.go", "\treturn names, err\n", "\treturn sortNames(names), err\n", 1},
}
