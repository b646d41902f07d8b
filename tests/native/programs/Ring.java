import java.io.*;
import java.net.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Sends a line to the next node, and finalizes on the previous node's line. Arguments: two ports. */
public class Ring {
    public static void main(String[] arguments) throws Exception {
        var server = new ServerSocket(Integer.parseInt(arguments[0]));
        var output = new Socket("127.0.0.1", Integer.parseInt(arguments[1])).getOutputStream();
        var order = new StringBuffer();
        var threads = new Thread[4];
        for (int index = 0; index < threads.length; index++) {
            int name = index;
            threads[index] = new Thread(() -> {
                for (int round = 0; round < 10; round++) {
                    long sum = 0;
                    // Long enough for the compilers to run.
                    for (int value = 0; value < 200_000; value++) sum += Integer.toString(value).hashCode();
                    order.append(name + sum % 1);
                    Thread.yield();
                }
            });
            threads[index].start();
        }
        for (var thread : threads) thread.join();
        Files.writeString(Path.of("/data/new"), order + " " + new SecureRandom().nextInt() + " " + System.nanoTime() + "\n");
        FileChannel.open(Path.of("/data/new"), StandardOpenOption.WRITE).force(true);
        output.write(Files.readAllBytes(Files.move(Path.of("/data/new"), Path.of("/data/line"))));
        var line = new BufferedReader(new InputStreamReader(server.accept().getInputStream())).readLine();
        System.out.println("finalized height=1 value=01 weights= detail=" + HexFormat.of().formatHex(line.getBytes()));
        Thread.sleep(Long.MAX_VALUE);
    }
}
