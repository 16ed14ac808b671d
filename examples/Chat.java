import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;

/**
 * Sends, holds, commits and resumes a conversation over HTTP, with nothing but Java 17. It goes on when a node fails.
 *
 * <p>Start `runnel dev`, and run: java examples/Chat.java http://127.0.0.1:7480 [MORE_NODES...]
 */
public class Chat {
    public static void main(String[] nodes) throws IOException, InterruptedException {
        if (nodes.length == 0) throw new IllegalArgumentException("give the URL of at least one node");
        String name = "chat-" + UUID.randomUUID();
        Channel user = new Channel(List.of(nodes), name);
        Channel first = new Channel(List.of(nodes), name);
        Channel second = new Channel(List.of(nodes), name);

        user.send("When is high tide?");
        first.attach();
        System.out.println("first: " + first.next());
        first.commit();

        user.send("And low tide?");
        second.attach();
        System.out.println("second: " + second.next());
        second.commit();
        try {
            first.next();
        } catch (Refused refusal) {
            System.out.println("first: " + refusal.getMessage());
        }
    }

    /** The request had no effect. After any other IOException, its outcome is unknown. */
    @SuppressWarnings("serial")
    static final class Refused extends IOException {
        Refused(String answer) {
            super(answer);
        }
    }

    /** One channel of the topic "default", for one thread at a time. */
    static final class Channel {
        private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(2)).build();
        private static final Duration PATIENCE = Duration.ofSeconds(90);

        private final List<String> nodes;
        private final String path;
        private final String producer = UUID.randomUUID().toString();
        private long epoch, sent;
        private int node;
        /** Names the hold, and how far it has read. */
        private String offset;

        Channel(List<String> nodes, String name) {
            this.nodes = nodes;
            path = "/v1/topics/default/" + URLEncoder.encode(name, UTF_8).replace("+", "%20");
        }

        /** Returns once the text is durable. The producer's headers make a repeated request take effect once. */
        void send(String text) throws IOException, InterruptedException {
            try {
                request("POST", "", text, "Producer-Id", producer, "Producer-Epoch", "" + epoch, "Producer-Seq", "" + sent);
                sent++;
            } catch (IOException | InterruptedException failure) {
                // The text may have been stored, and then the next one must not pass for its repetition.
                epoch++;
                sent = 0;
                throw failure;
            }
        }

        /** Takes the channel from any other holder, and goes on after the committed position. */
        void attach() throws IOException, InterruptedException {
            offset = request("POST", "?call=attach", "").body().replaceFirst("(?s).*\"offset\": *\"([^\"]+)\".*", "$1");
        }

        /** Waits for messages, and returns their joined text. */
        String next() throws IOException, InterruptedException {
            while (true) {
                HttpResponse<String> answer = request("GET", "?live=long-poll&offset=" + offset, "");
                offset = answer.headers().firstValue("Stream-Next-Offset").orElseThrow();
                if (!answer.body().isEmpty()) return answer.body();
                if (answer.headers().firstValue("Stream-Closed").isPresent()) throw new Refused("the channel is closed");
            }
        }

        /** Marks all that `next` has returned as read. */
        void commit() throws IOException, InterruptedException {
            request("POST", "?call=commit&offset=" + offset, "");
        }

        /** Tries the nodes in turn until one answers for certain. */
        private HttpResponse<String> request(String method, String query, String body, String... headers)
                throws IOException, InterruptedException {
            IOException doubt = null;
            for (Instant deadline = Instant.now().plus(PATIENCE); Instant.now().isBefore(deadline); node = (node + 1) % nodes.size()) {
                HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(nodes.get(node) + path + query))
                    .method(method, HttpRequest.BodyPublishers.ofString(body))
                    .header("Content-Type", "text/plain")
                    .timeout(Duration.ofSeconds(40));
                if (headers.length > 0) request.headers(headers);
                HttpResponse<String> answer;
                try {
                    answer = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
                } catch (IOException failure) {
                    doubt = failure;
                    Thread.sleep(100);
                    continue;
                }
                int status = answer.statusCode();
                if (status < 300) return answer;
                if (status < 500 && status != 429) throw doubt == null ? new Refused(answer.body()) : new IOException(answer.body(), doubt);
                doubt = new IOException(answer.body());
                Thread.sleep(1000 * answer.headers().firstValueAsLong("Retry-After").orElse(1));
            }
            throw doubt;
        }
    }
}
