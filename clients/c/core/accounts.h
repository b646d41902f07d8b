/* The account table, kept sorted by address because every state root encodes it in that order. */
#ifndef NEROVA_ACCOUNTS_H
#define NEROVA_ACCOUNTS_H

#include "codec.h"

typedef struct {
    Address address;
    uint64_t balance, nonce;
} Account;

/* Creating or deleting an account invalidates every `Account` pointer. */
typedef struct {
    Account *entries;
    size_t count, capacity;
} Accounts;

/* Returns NULL if the account does not exist. */
Account *find_account(const Accounts *accounts, const Address *address);
/* Like find_account, but tries the index `*hint` first, and updates it. */
Account *find_account_with_hint(const Accounts *accounts, const Address *address, size_t *hint);
Account *find_or_create_account(Accounts *accounts, const Address *address);
void delete_account(Accounts *accounts, const Address *address);

void write_accounts(Buffer *buffer, const Accounts *accounts);
/* Adds the entries of an encoded list, which may be in any order. */
void read_accounts(Reader *reader, size_t maximum_count, Accounts *accounts);

#endif
