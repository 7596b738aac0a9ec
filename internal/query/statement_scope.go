package query

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/index"
)

// This file decides what a statement covers: its rows, the ledgers that may have them, and the notes on what it omits.

// isSearch reports whether the statement looks for the deposits of one customer.
func (r *statementRequest) isSearch() bool { return r.memo != "" || r.account.IsMuxed }

// selectsOwnAsset reports whether the statement is an issuer's of an asset that it issues.
func (r *statementRequest) selectsOwnAsset() bool {
	return r.asset != "" && !r.account.IsContract() && r.asset.IsIssuedBy(r.account.Key)
}

// isComplete reports whether the statement has every change of the balances that it selects, and so opening and closing balances.
func (r *statementRequest) isComplete() bool { return !r.isSearch() && !r.selectsOwnAsset() }

// addsRedemptions reports whether the parameter redemptions adds rows. Each filter decides on an issuer's rows by itself.
func (r *statementRequest) addsRedemptions() bool {
	return r.hasRedemptions && r.asset == "" && !r.isSearch()
}

func (r *statementRequest) getScope() statement.Scope {
	scope := statement.Scope{Account: r.account.Key, HasIssuerRows: !r.isComplete(), HasOtherPayments: r.isSearch()}
	if r.selectsOwnAsset() {
		scope.IssuedAssetName = []byte(r.asset.String())
	} else if r.addsRedemptions() {
		scope.HasRedemptions, scope.IssuedAssetName = true, []byte(":"+r.account.String())
	}
	return scope
}

// matches applies the filters. A memo that is a number also matches that muxed ID, which is how a contract wallet sends it.
func (r *statementRequest) matches(row *statement.Row) bool {
	hasMuxedID := func(id uint64) bool { return row.IsMuxed && row.MuxedID == id }
	switch {
	case r.asset != "" && row.Asset != r.asset && row.Asset != "": // The other payment of a contract call has no asset.
		return false
	case r.account.IsMuxed && !hasMuxedID(r.account.MuxedID):
		return false
	}
	return r.memo == "" || row.Memo == r.memo || row.Memo == r.memoText || (r.memoID != nil && hasMuxedID(*r.memoID))
}

// getIssuerRowsNote says which rows of the account's own assets a statement without filters omits.
func (r *statementRequest) getIssuerRowsNote() string {
	if r.hasRedemptions {
		return "Of an asset that the account itself issues, only the redemptions are listed."
	}
	return "An asset that the account itself issues is listed only if it is selected, or for a memo or muxed ID."
}

// listNotes returns what the statement omits, in sentences for the reader. It is complete once the statement has been read.
func (r *statementRequest) listNotes() (notes []string) {
	switch {
	case r.isBeforeAccount:
		return []string{fmt.Sprintf("The account was created after ledger %d, so its statement is empty.", r.ledgers.Last)}
	case r.account.IsMuxed:
		notes = append(notes, fmt.Sprintf("Payments that have %d as their memo were not searched.", r.account.MuxedID),
			"A search of the G address by memo finds both kinds.")
	case r.selectsOwnAsset():
		notes = append(notes, "An issuer has no balance of its own asset.", "What it issued is negative, and what returned is positive.")
	case r.omitsIssuerRows && r.asset == "":
		notes = append(notes, r.getIssuerRowsNote())
	}
	return append(notes, r.listContractNotes()...)
}

// maxOmittedTokens bounds the notes of a page, since anyone can name an account in the events of a token.
const maxOmittedTokens = 10

func (r *statementRequest) addOmittedTokens(tokens []chain.Hash) {
	for _, token := range tokens {
		if len(r.omittedTokens) < maxOmittedTokens && !slices.Contains(r.omittedTokens, token) {
			r.omittedTokens = append(r.omittedTokens, token)
		}
	}
}

func (r *statementRequest) listContractNotes() (notes []string) {
	if r.isSearch() && (r.isToken() || r.account.IsContract()) {
		notes = append(notes, "Failed contract calls were not searched.")
	}
	switch {
	case r.isToken():
		notes = append(notes, tokenNote)
	case r.asset != "":
	case r.isSearch():
		notes = append(notes, "Tokens that a contract keeps in its own storage were not searched.")
	default:
		for _, token := range r.omittedTokens {
			notes = append(notes, fmt.Sprintf("The token %s moved too. It is listed only if it is the selected asset.",
				movement.NewContractAddress(token)))
		}
	}
	return notes
}

// listCSVNotes is listNotes for the header of a reply, which precedes the rows.
func (r *statementRequest) listCSVNotes() []string {
	switch notes := r.listNotes(); {
	case r.isToken():
		return notes
	case r.isSearch():
		return append(notes, "Failed payments and claimable balances are listed only in JSON.")
	case r.asset == "":
		return append(notes, r.getIssuerRowsNote(), "A SEP-41 token is listed only if it is selected.")
	default:
		return notes
	}
}

// searchStatementLedgers yields ledgers that include those of every matching row, by the most selective index keys.
func (h *Handler) searchStatementLedgers(ctx context.Context, r *statementRequest, within chain.Range) iter.Seq2[chain.Sequence, error] {
	account, batchSize := r.account.Key, r.limit+1
	searchKey := func(key index.Key) iter.Seq2[chain.Sequence, error] {
		return h.backend.SearchLedgers(ctx, key, within, index.Ascending, batchSize)
	}
	switch {
	case r.account.IsMuxed:
		return searchKey(index.NewMuxedKey(account, r.account.MuxedID))
	case r.memoID != nil:
		keys := []index.Key{index.NewMemoKey(account, r.memo), index.NewMuxedKey(account, *r.memoID)}
		return h.backend.SearchUnion(ctx, keys, within, index.Ascending, batchSize)
	case r.memo != "":
		return searchKey(index.NewMemoKey(account, r.memo))
	case r.selectsOwnAsset():
		return h.searchIssuerLedgers(ctx, r.asset, within)
	case r.addsRedemptions(): // No key has the issuer of a burn's asset.
		keys := []index.Key{index.NewAccountKey(account), index.NewAccountTopicKey(account), index.NewSymbolTopicKey(movement.EventBurn)}
		return h.backend.SearchUnion(ctx, keys, within, index.Ascending, batchSize)
	case r.asset != "" && r.asset != ledgerview.NativeAsset:
		key := index.NewEntryKey(ledgerview.EncodeBalanceKey(account, r.asset))
		return h.searchAccountLedgers(ctx, account, key, within, index.Ascending, batchSize)
	default:
		return h.searchAccountLedgers(ctx, account, index.NewAccountKey(account), within, index.Ascending, batchSize)
	}
}

// searchIssuerLedgers yields the ledgers in which asset may have moved from or to its issuer.
// The mints, burns and clawbacks of the asset's contract do not name the issuer.
func (h *Handler) searchIssuerLedgers(ctx context.Context, asset ledgerview.Asset, within chain.Range) iter.Seq2[chain.Sequence, error] {
	return func(yield func(chain.Sequence, error) bool) {
		networkID, err := h.getNetworkID()
		candidates := intersectionSet{
			h.newKeyUnion(index.NewAccountKey(asset.GetKey()), index.NewAccountTopicKey(asset.GetKey()), index.NewSymbolTopicKey(movement.EventMint),
				index.NewSymbolTopicKey(movement.EventBurn), index.NewSymbolTopicKey(movement.EventClawback)),
			h.newKeyUnion(index.NewContractKey(asset.ComputeContractID(networkID))),
		}
		for err == nil && within.Count() > 0 {
			var next chain.Sequence
			next, err = candidates.seek(ctx, within)
			if err == nil && next == within.First {
				if !yield(next, nil) {
					return
				}
				next++
			}
			within.First = next
		}
		if err != nil {
			yield(0, err)
		}
	}
}

// selectOtherPayments keeps the matching other payments of activity, with the state of claimable balances at the statement's end.
func (h *Handler) selectOtherPayments(ctx context.Context, request *statementRequest, activity *statement.Activity) error {
	activity.OtherPayments = slices.DeleteFunc(activity.OtherPayments, func(row statement.Row) bool { return !request.matches(&row) })
	for rowIndex := range activity.OtherPayments {
		row := &activity.OtherPayments[rowIndex]
		if row.Type != statement.TypeUnclaimedBalance {
			continue
		}
		state, err := h.findClaimState(ctx, request, row.Counterparty)
		if err != nil {
			return err
		}
		row.Type = state
	}
	return nil
}

// findClaimState returns what has become of a claimable balance by the end of the statement.
func (h *Handler) findClaimState(ctx context.Context, request *statementRequest, balance movement.Address) (movement.Type, error) {
	version, err := h.findVersion(ctx, ledgerview.EncodeClaimableBalanceKey(balance.Key), request.ledgers.Last)
	if err != nil || version.Entry != nil {
		return statement.TypeUnclaimedBalance, err
	}
	removal, err := h.readActivity(ctx, statement.Scope{Account: request.account.Key, HasIssuerRows: true}, version.Ledger)
	if err != nil || !removal.HasClaim(balance) {
		return statement.TypeRemovedBalance, err
	}
	return statement.TypeClaimedBalance, nil
}

// checkAccountCreation is for a statement without rows. It sets request.isBeforeAccount, or fails if the account has never existed.
func (h *Handler) checkAccountCreation(ctx context.Context, request *statementRequest) error {
	if request.account.IsContract() {
		return h.checkContractCreation(ctx, request)
	}
	ledgerKey := ledgerview.EncodeBalanceKey(request.account.Key, ledgerview.NativeAsset)
	hasExisted, err := h.hasEntryExisted(ctx, ledgerKey, request.ledgers.Last)
	if err != nil || hasExisted {
		return err
	}
	request.isBeforeAccount = true
	return h.requirePastEntry(ctx, ledgerKey, "account "+request.account.Unmux().String())
}

func (h *Handler) checkContractCreation(ctx context.Context, request *statementRequest) error {
	hasExisted, err := h.hasContractExisted(ctx, request.account.Key, request.ledgers.Last)
	if err != nil || hasExisted {
		return err
	}
	request.isBeforeAccount = true
	return h.requireExistence(ctx, "contract "+request.account.String(), func(asOf chain.Sequence) (bool, error) {
		return h.hasContractExisted(ctx, request.account.Key, asOf)
	})
}
