package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Names of the logs in a member's directory. That of the summary has one item.
const (
	receiptLogName = "receipts"
	anchorLogName  = "anchors"
	summaryLogName = "summary"
)

// retryDelay follows a failure of the disk or a refused session.
const retryDelay = 4 * protocol.HeartbeatInterval

// Options configures a Replica.
type Options struct {
	FS        vfs.FS
	Directory string
	NodeID    string
	// Name and Address identify the member to the leader. Only a coordinator needs an Address.
	Name, Address string
	// Zone is the member's --zone, or empty.
	Zone string
	// IsCoordinator makes the replica hold the anchors too, and keep its contents in memory.
	IsCoordinator bool
}

// Contents is what a replica holds. Nothing in it may be modified.
type Contents struct {
	// Receipts[i] is that of the aligned range with index i.
	Receipts []*chain.Receipt
	Anchors  []AnchorBatch
	Summary  Summary
}

// Replica is one member's copy of the Contents. It is safe for concurrent use.
type Replica struct {
	options Options

	// diskMutex is held during I/O, and guards the logs.
	diskMutex  wait.Mutex
	summaryLog *nodestate.Log[Summary]

	// mutex guards the lists and the summary. Each change of them also holds diskMutex.
	mutex    sync.Mutex
	receipts savedList[*chain.Receipt]
	anchors  savedList[AnchorBatch]
	summary  Summary
	// savedVersion is that of the summary on the disk, and failure the error of the last command.
	savedVersion Version
	failure      string
}

// savedList is a list that equals its log.
type savedList[Item any] struct {
	list[Item]
	log   *nodestate.Log[Item]
	mutex *sync.Mutex
}

// Open reads the replica in options.Directory, and modifies nothing. It omits what it cannot read, since the leader sends that again.
func Open(options Options) *Replica {
	r := &Replica{options: options}
	r.receipts = savedList[*chain.Receipt]{list: newReceiptList(options.IsCoordinator), mutex: &r.mutex}
	r.anchors = savedList[AnchorBatch]{list: newAnchorList(), mutex: &r.mutex}
	var openError error
	r.summaryLog, openError = nodestate.OpenLog[Summary](options.FS, options.Directory, summaryLogName, options.NodeID)
	summaries, readError := r.summaryLog.Read(0, 1)
	if len(summaries) > 0 {
		r.summary = summaries[0]
		r.savedVersion = r.summary.Version
	}
	if err := errors.Join(openError, readError, r.receipts.load(options, receiptLogName), r.anchors.load(options, anchorLogName)); err != nil {
		slog.Warn("a state file is incomplete", "error", err)
	}
	return r
}

// Import durably replaces the replica in options.Directory. It is for migrations.
func Import(options Options, contents Contents) error {
	r := Open(options)
	command := &Command{
		Receipts: ListCommand[*chain.Receipt]{Write: &Batch[*chain.Receipt]{Items: contents.Receipts}},
		Anchors:  ListCommand[AnchorBatch]{Write: &Batch[AnchorBatch]{Items: contents.Anchors}},
		Summary:  &contents.Summary,
	}
	_, err := r.executeCommand(command)
	return err
}

func (s *savedList[Item]) load(options Options, name string) error {
	var openError error
	s.log, openError = nodestate.OpenLog[Item](options.FS, options.Directory, name, options.NodeID)
	for len(s.checksums) < s.log.GetCount() {
		items, err := s.log.Read(len(s.checksums), s.maxBatchSize)
		s.appendItems(items)
		if err != nil {
			return errors.Join(openError, err)
		}
	}
	return openError
}

// executeCommand returns the fetched items, if any. The list follows the log also after an error.
func (s *savedList[Item]) executeCommand(command ListCommand[Item]) (fetched *Batch[Item], err error) {
	if start := command.FetchFrom; start != nil && *start >= 0 && *start <= len(s.checksums) {
		fetched = &Batch[Item]{Start: s.getPosition(*start)}
		fetched.Items, err = s.log.Read(*start, s.maxBatchSize)
	}
	batch := command.Write
	isWritten := batch != nil && s.hasPrefix(batch.Start)
	if isWritten {
		err = errors.Join(err, s.log.Append(batch.Start.Count, batch.Items))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isWritten {
		s.truncate(batch.Start.Count)
		s.appendItems(batch.Items)
	}
	s.truncate(s.log.GetCount())
	return fetched, err
}

// GetContents never waits for the disk. On a store it returns only the summary.
func (r *Replica) GetContents() Contents {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Contents{Receipts: r.receipts.items, Anchors: r.anchors.items, Summary: r.summary}
}

// GetReport returns the first report of a session, without a hello. It never waits for the disk.
func (r *Replica) GetReport() *Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := &Report{SummaryVersion: r.savedVersion, Failure: r.failure}
	report.Receipts.End = r.receipts.getEnd()
	report.Anchors.End = r.anchors.getEnd()
	return report
}

// ApplyCommand executes command and returns the answer. It delays that after a failure of the disk, since the leader repeats the command.
func (r *Replica) ApplyCommand(ctx context.Context, command *Command) *Report {
	r.diskMutex.Lock()
	report, err := r.executeCommand(command)
	r.diskMutex.Unlock()
	if err != nil {
		wait.Sleep(ctx, retryDelay)
	}
	return report
}

func (r *Replica) executeCommand(command *Command) (*Report, error) {
	receipts, receiptError := r.receipts.executeCommand(command.Receipts)
	anchors, anchorError := r.anchors.executeCommand(command.Anchors)
	err := errors.Join(receiptError, anchorError, r.writeSummary(command.Summary))
	r.setFailure(err)
	report := r.GetReport()
	report.Sequence = command.Sequence
	report.Receipts.Fetched = receipts
	report.Anchors.Fetched = anchors
	if command.FetchesSummary {
		report.Summary = new(r.summary)
	}
	return report, err
}

// writeSummary does nothing if summary is nil.
func (r *Replica) writeSummary(summary *Summary) error {
	if summary == nil {
		return nil
	}
	r.mutex.Lock()
	r.summary = *summary
	r.mutex.Unlock()
	// Summaries are seconds apart, which bounds both the syncs and what a power loss takes.
	err := errors.Join(r.summaryLog.Append(0, []Summary{*summary}), r.summaryLog.Sync(), r.receipts.log.Sync(), r.anchors.log.Sync())
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.savedVersion = summary.Version
	}
	return err
}

func (r *Replica) setFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.failure = ""
		return
	}
	if r.failure == "" {
		slog.Warn("a state file cannot be updated; the other members hold copies", "error", err)
	}
	r.failure, _, _ = strings.Cut(err.Error(), "\n")
}

// Follow keeps the replica equal to the leader's source until ctx ends. getRecord returns the last
// committed record that the member has seen, or nil. Without one, the directory may be another node's.
func (r *Replica) Follow(ctx context.Context, client *transport.LeaderClient, getRecord func() *protocol.Record) {
	for getRecord() == nil {
		if !wait.Sleep(ctx, protocol.HeartbeatInterval/10) {
			return
		}
	}
	newHandler := func() transport.SessionHandler[Report, Command] { return r.newSessionHandler(getRecord) }
	for ctx.Err() == nil {
		if err := transport.RunSessions(ctx, client, SessionProcedure, newHandler); err != nil {
			slog.Warn("the leader has refused to send the receipts", "error", err)
			wait.Sleep(ctx, retryDelay)
		}
	}
}

func (r *Replica) newSessionHandler(getRecord func() *protocol.Record) transport.SessionHandler[Report, Command] {
	answers := make(chan *Report, 1) // The leader awaits each answer before it sends another command.
	sendReports := func(ctx context.Context, send func(*Report) error) error {
		report := r.GetReport()
		report.Hello = &Hello{
			Hello: protocol.NewHello(r.options.Name), InstanceID: getRecord().InstanceID,
			Address: r.options.Address, IsCoordinator: r.options.IsCoordinator,
		}
		report.Hello.Zone = r.options.Zone
		heartbeat := time.NewTicker(protocol.HeartbeatInterval)
		defer heartbeat.Stop()
		for {
			if err := send(report); err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return nil
			case <-heartbeat.C:
				report = &Report{}
			case report = <-answers:
			}
		}
	}
	applyCommand := func(ctx context.Context, command *Command) error {
		if epoch := getRecord().Epoch; command.Epoch > 0 && command.Epoch < epoch {
			return fmt.Errorf("the leader has epoch %d, expected at least %d", command.Epoch, epoch)
		}
		if command.Sequence == 0 {
			return nil
		}
		select {
		case answers <- r.ApplyCommand(ctx, command):
		case <-ctx.Done():
		}
		return nil
	}
	return transport.SessionHandler[Report, Command]{SendReports: sendReports, ApplyCommand: applyCommand}
}
