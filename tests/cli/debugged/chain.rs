//! Finalizes a height each 100 ms. BUG selects a wrong value at height 3.

fn compute_value(height: i64, previous: i64) -> i64 {
    let mut value = previous.wrapping_mul(31).wrapping_add(height);
    if height == 3 && std::env::var("BUG").unwrap() == "value" {
        value += 1000; // faulty line
    }
    value
}

fn main() {
    let mut value = 7;
    for height in 1.. {
        std::thread::sleep(std::time::Duration::from_millis(100));
        value = compute_value(height, value);
        println!("finalized {height} {value}");
    }
}
