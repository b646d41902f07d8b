#include "accounts.h"

enum { INITIAL_ACCOUNT_CAPACITY = 32 };

/* Sets `*index` to the position that `address` has or would have. Returns true if it exists. */
static bool search_accounts(const Accounts *accounts, const Address *address, size_t *index) {
    size_t low = 0;
    size_t high = accounts->count;
    while (low < high) {
        size_t middle = low + (high - low) / 2;
        int order = compare_addresses(&accounts->entries[middle].address, address);
        if (order == 0) {
            *index = middle;
            return true;
        }
        if (order < 0) {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    *index = low;
    return false;
}

Account *find_account(const Accounts *accounts, const Address *address) {
    size_t index;
    return search_accounts(accounts, address, &index) ? &accounts->entries[index] : NULL;
}

Account *find_account_with_hint(const Accounts *accounts, const Address *address, size_t *hint) {
    bool is_hint_correct = *hint < accounts->count &&
                           compare_addresses(&accounts->entries[*hint].address, address) == 0;
    return is_hint_correct || search_accounts(accounts, address, hint) ? &accounts->entries[*hint]
                                                                       : NULL;
}

Account *find_or_create_account(Accounts *accounts, const Address *address) {
    size_t index;
    if (search_accounts(accounts, address, &index)) {
        return &accounts->entries[index];
    }
    if (accounts->count == accounts->capacity) {
        accounts->capacity = accounts->capacity ? 2 * accounts->capacity : INITIAL_ACCOUNT_CAPACITY;
        accounts->entries = resize_memory(accounts->entries, accounts->capacity * sizeof(Account));
    }
    Account *account = &accounts->entries[index];
    memmove(account + 1, account, (accounts->count - index) * sizeof(Account));
    accounts->count++;
    *account = (Account){.address = *address};
    return account;
}

void delete_account(Accounts *accounts, const Address *address) {
    size_t index;
    if (search_accounts(accounts, address, &index)) {
        Account *account = &accounts->entries[index];
        accounts->count--;
        memmove(account, account + 1, (accounts->count - index) * sizeof(Account));
    }
}

void write_accounts(Buffer *buffer, const Accounts *accounts) {
    write_varint(buffer, accounts->count);
    for (size_t index = 0; index < accounts->count; index++) {
        const Account *account = &accounts->entries[index];
        write_address(buffer, &account->address);
        uint8_t *fields = buffer_extend(buffer, 2 * sizeof(uint64_t));
        store_u64(fields, account->balance);
        store_u64(fields + sizeof(uint64_t), account->nonce);
    }
}

void read_accounts(Reader *reader, size_t maximum_count, Accounts *accounts) {
    size_t count = read_count(reader, 0, maximum_count);
    for (size_t index = 0; index < count && !reader->failed; index++) {
        Address address;
        read_address(reader, &address);
        Account *account = find_or_create_account(accounts, &address);
        account->balance = read_u64(reader);
        account->nonce = read_u64(reader);
    }
}
