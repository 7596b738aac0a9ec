package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/big"
	"net/http"
	"slices"
	"strings"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/index"
)

// This file sums the events of SEP-41 tokens. Each contract stores its balances in its own way, so the state cannot give them.

const (
	tokenNote = "A token's balance is the sum of its transfer, mint, burn and clawback events, in the token's smallest unit. " +
		"The contract may report another, as one that pays interest or omits events does."
	// maxSharedMemberCount bounds the sums in a cursor. Addresses share a member by chance once in 4 billion pairs.
	maxSharedMemberCount = 24
)

// tokenScan sums one token's events for each of its holders, or one holder's for each of its tokens.
// The addresses that vary are its counterparts, and the members of its list.
type tokenScan struct {
	handler *Handler
	asOf    chain.Sequence
	// Either or both are set.
	token, holder movement.Address
	// after is the last member that is complete. If nextLedger is not 0, sums has the events of the following one before that ledger.
	after      uint64
	nextLedger chain.Sequence
	sums       tokenSums
}

// tokenSums maps counterparts to amounts.
type tokenSums map[movement.Address]*big.Int

func (s tokenSums) add(counterpart movement.Address, amount *big.Int) {
	s[counterpart] = new(big.Int).Add(cmp.Or(s[counterpart], new(big.Int)), amount)
}

func (s tokenSums) addAll(other tokenSums) {
	for counterpart, amount := range other {
		s.add(counterpart, amount)
	}
}

// listCounterparts returns the keys in the order of their members.
func (s tokenSums) listCounterparts() []movement.Address {
	members := make(map[movement.Address]uint64, len(s))
	for counterpart := range s {
		members[counterpart] = index.ComputeMember(counterpart.Key)
	}
	return slices.SortedFunc(maps.Keys(s), func(a, b movement.Address) int {
		return cmp.Or(cmp.Compare(members[a], members[b]), slices.Compare(a.Key[:], b.Key[:]), cmp.Compare(a.Kind, b.Kind))
	})
}

// The position is after and nextLedger, and then each sum. So a history of any length takes bounded requests.
const (
	tokenPositionFormat = "%x-%d"
	tokenSumFormat      = "%56s%d"
	tokenSumSeparator   = "_"
)

func formatTokenSubject(token, holder movement.Address) string {
	return fmt.Sprintf("%s/%s", token, holder.Unmux())
}

func (s *tokenScan) formatPosition() string {
	fields := []string{fmt.Sprintf(tokenPositionFormat, s.after, s.nextLedger)}
	for _, counterpart := range s.sums.listCounterparts() {
		fields = append(fields, fmt.Sprintf(tokenSumFormat, counterpart, s.sums[counterpart]))
	}
	return strings.Join(fields, tokenSumSeparator)
}

func (s *tokenScan) parsePosition(page *statePage) error {
	s.sums = tokenSums{}
	if err := page.setSubject(formatTokenSubject(s.token, s.holder)); err != nil || page.cursor == "" {
		return err
	}
	fields := strings.Split(page.position, tokenSumSeparator)
	if scanCursor(fields[0], tokenPositionFormat, &s.after, &s.nextLedger) != nil {
		return newCursorError(page.cursor)
	}
	for _, field := range fields[1:] {
		address, amount := "", new(big.Int)
		scanError := scanCursor(field, tokenSumFormat, &address, amount)
		counterpart, err := parseHolderID(address)
		if scanError != nil || err != nil {
			return newCursorError(page.cursor)
		}
		s.sums[counterpart] = amount
	}
	return nil
}

func (s *tokenScan) getList() index.List {
	if s.holder.Kind == 0 {
		return index.NewTokenHolderList(s.token.Key)
	}
	return index.NewHeldTokenList(s.holder.Key)
}

// searchMembers returns at most limit members after the position, and the after of those that follow, or 0.
func (s *tokenScan) searchMembers(ctx context.Context, limit int) (candidates []index.Candidate, next uint64, _ error) {
	if s.token.Kind != 0 && s.holder.Kind != 0 {
		return []index.Candidate{{Member: index.ComputeMember(s.token.Key)}}, 0, nil
	}
	return s.handler.backend.SearchMembers(ctx, s.getList(), s.after, s.asOf, limit)
}

// tokenBatch is the ledgers that one batch of a tokenScan reads.
type tokenBatch struct {
	// ranges has the ledgers in which the events of each member count.
	ranges  map[uint64]chain.Range
	ledgers []chain.Sequence
	// cachedSums has the events between the position and ranges.
	cachedSums tokenSums
	caches     *derivedCaches
	// after and nextLedger are the position that follows.
	after      uint64
	nextLedger chain.Sequence
	isLast     bool
}

// planBatch takes members until they have ledgerCount ledgers together. Only the last one can be incomplete.
func (s *tokenScan) planBatch(ctx context.Context, ledgerCount, maxMembers int) (*tokenBatch, error) {
	candidates, next, err := s.searchMembers(ctx, min(ledgerCount, maxMembers))
	if err != nil {
		return nil, err
	}
	batch := &tokenBatch{ranges: map[uint64]chain.Range{}, cachedSums: tokenSums{}, caches: s.handler.getCaches()}
	within := chain.Range{First: max(s.nextLedger, 1), Last: s.asOf}
	for _, candidate := range candidates {
		within.First = s.addCachedRanges(batch, candidate.Member, within.First)
		key := s.getList().GetKey(candidate.Member)
		for sequence, err := range s.handler.backend.SearchLedgers(ctx, key, within, index.Ascending, ledgerCount+1-len(batch.ledgers)) {
			if err != nil {
				return nil, err
			}
			if len(batch.ledgers) == ledgerCount {
				batch.ranges[candidate.Member] = chain.Range{First: within.First, Last: sequence - 1}
				batch.after, batch.nextLedger = candidate.Member-1, sequence
				return batch, nil
			}
			batch.ledgers = append(batch.ledgers, sequence)
		}
		batch.ranges[candidate.Member], within.First = within, 1
	}
	batch.after, batch.isLast = next, next == 0
	return batch, nil
}

// addMovement adds the sides of current that belong to batch.
func (s *tokenScan) addMovement(sums tokenSums, batch *tokenBatch, sequence chain.Sequence, current *movement.TokenMovement) {
	token := movement.NewContractAddress(current.Token)
	if s.token.Kind != 0 && token != s.token {
		return
	}
	for side, holder := range []movement.Address{current.From.Unmux(), current.To.Unmux()} {
		counterpart, amount := holder, current.Amount
		if s.holder.Kind != 0 {
			counterpart = token
		}
		if holder.Kind == 0 || (s.holder.Kind != 0 && holder != s.holder) ||
			!batch.ranges[index.ComputeMember(counterpart.Key)].Contains(sequence) {
			continue
		}
		if side == 0 {
			amount = new(big.Int).Neg(amount)
		}
		sums.add(counterpart, amount)
	}
}

// sumBatch returns s.sums with the events of batch.
func (s *tokenScan) sumBatch(ctx context.Context, batch *tokenBatch) (tokenSums, error) {
	type ledgerMovements struct {
		sequence  chain.Sequence
		movements []movement.TokenMovement
	}
	slices.Sort(batch.ledgers)
	sequences := func(yield func(chain.Sequence, error) bool) {
		for i, ledgers := 0, slices.Compact(batch.ledgers); i < len(ledgers) && yield(ledgers[i], nil); {
			i++
		}
	}
	sums := tokenSums{}
	for found, err := range mapLedgers(ctx, sequences, func() int { return maxParallelReads },
		func(ctx context.Context, sequence chain.Sequence) (ledgerMovements, error) {
			movements, err := s.handler.readTokenMovements(ctx, cmp.Or(s.holder, s.token), sequence)
			return ledgerMovements{sequence, movements}, err
		}) {
		if err != nil {
			return nil, err
		}
		for i := range found.movements {
			s.addMovement(sums, batch, found.sequence, &found.movements[i])
		}
	}
	s.cacheIncompleteMember(batch, sums)
	sums.addAll(batch.cachedSums)
	sums.addAll(s.sums)
	return sums, nil
}

// readTokenMovements returns at least the movements of one ledger that have address as their token or as a side.
func (h *Handler) readTokenMovements(ctx context.Context, address movement.Address, sequence chain.Sequence) (
	movements []movement.TokenMovement, _ error,
) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return nil, err
	}
	_, transactions, err := h.readAddressTransactions(ctx, address, sequence, ledgerview.MetaOfContractTransactions)
	if err != nil {
		return nil, err
	}
	for i := range transactions {
		found, err := movement.ListTokenMovements(&transactions[i], &address.Key, networkID)
		if err != nil {
			return nil, fmt.Errorf("ledger %d: %w", sequence, err)
		}
		movements = append(movements, found...)
	}
	return movements, nil
}

// readPage returns the balances of one page, and the next cursor.
func (s *tokenScan) readPage(ctx context.Context, page statePage) (rows []holderReply, nextCursor *string, _ error) {
	if err := s.parsePosition(&page); err != nil {
		return nil, nil, err
	}
	isLast, err := s.handler.readBatches(ctx, page.limit, func(ctx context.Context, batchSize, maxRows int) (int, bool, error) {
		batch, err := s.planBatch(ctx, batchSize, maxRows)
		if err != nil {
			return 0, false, err
		}
		sums, err := s.sumBatch(ctx, batch)
		if err != nil {
			return 0, false, err
		}
		previousCount := len(rows)
		for _, counterpart := range sums.listCounterparts() {
			if batch.nextLedger == 0 || index.ComputeMember(counterpart.Key) <= batch.after {
				rows = append(rows, s.describeSum(counterpart, sums[counterpart]))
				delete(sums, counterpart)
			}
		}
		s.after, s.nextLedger, s.sums = batch.after, batch.nextLedger, sums
		return len(rows) - previousCount, batch.isLast, nil
	})
	if len(s.sums) > maxSharedMemberCount {
		return nil, nil, newTooLargeError("%d addresses share an index key, and a cursor holds the sums of %d", len(s.sums), maxSharedMemberCount)
	}
	return rows, page.formatCursor(isLast, "%s", s.formatPosition()), err
}

func (s *tokenScan) describeSum(counterpart movement.Address, amount *big.Int) holderReply {
	return holderReply{AccountID: cmp.Or(s.holder, counterpart).String(), balance: balance{
		AssetType: "contract_token", ContractID: cmp.Or(s.token, counterpart).String(), Balance: amount.String(), Source: statement.SourceEvents,
	}}
}

func (h *Handler) getTokenHolders(ctx context.Context, token movement.Address, page statePage) (_ any, err error) {
	scan := tokenScan{handler: h, asOf: page.ledger, token: token}
	reply := &holdersReply{Asset: token.String(), Ledger: page.ledger, Notes: []string{tokenNote}}
	reply.Holders, reply.NextCursor, err = scan.readPage(ctx, page)
	return reply, err
}

type tokensReply struct {
	Account    string         `json:"account"`
	Ledger     chain.Sequence `json:"ledger"`
	Tokens     []balance      `json:"tokens"`
	Notes      []string       `json:"notes"`
	NextCursor *string        `json:"next_cursor"`
}

// getTokens does not require that the account exists, since a token can be paid to any address.
func (h *Handler) getTokens(ctx context.Context, request *http.Request) (any, error) {
	holder, err := parseHolderID(request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	var selected assetOrToken
	if request.Form.Has("token") {
		if selected.token, err = movement.ParseContractAddress(request.Form.Get("token")); err != nil {
			return nil, newArgumentError("token: %v", err)
		}
	}
	page, err := h.parseStatePage(ctx, request.Form, maxRowCount)
	if err != nil {
		return nil, err
	}
	if err := h.resolveAssetContract(ctx, &selected, page.ledger); err != nil {
		return nil, err
	} else if selected.asset != "" {
		return nil, newArgumentError("token is the contract of the asset %s, whose balance is in /v1/accounts/%s", selected, holder)
	}
	scan := tokenScan{handler: h, asOf: page.ledger, token: selected.token, holder: holder}
	rows, nextCursor, err := scan.readPage(ctx, page)
	reply := &tokensReply{Account: holder.String(), Ledger: page.ledger, Notes: []string{tokenNote}, NextCursor: nextCursor}
	for i := range rows {
		reply.Tokens = append(reply.Tokens, rows[i].balance)
	}
	return reply, err
}
